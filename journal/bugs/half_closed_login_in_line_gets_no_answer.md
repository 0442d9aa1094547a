# A half-closed login in line got no answer

- **Found by:** a check of the limit on guesses, which had caused it.
- **How it showed:** a client with the right password that had ended its sending was closed, if it had to wait behind a guesser.
- **Cause:** it cannot be told from a guesser that has left, and those were dropped after 2 s so as not to lengthen the line. Over HTTP the end of input also closed the connection before its request had run.
- **Fix:** such logins wait in a [second line](../password-guesses.md), and are dropped as any half-closed client is: after 20 stall timeouts, or early while over half of the connections or buffers are in use.
- **Test:** `tests/faults/limits/half_closed_login_in_line_gets_no_answer.py`, and `test_a_half_closed_login_is_not_starved_by_a_longer_line`.
