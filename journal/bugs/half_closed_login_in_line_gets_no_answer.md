# A half-closed login in line gets no answer (open)

- **Found by:** the tester of these fixes.
- **How it showed:** a client with the right password that has ended its sending is closed, if it must wait behind a guesser.
- **Cause:** it cannot be told from a guesser that has left, and those must not lengthen the line.
- **Fix:** none yet, and none was tried.
- **Test:** `tests/faults/limits/half_closed_login_in_line_gets_no_answer.py`, expected to fail.
