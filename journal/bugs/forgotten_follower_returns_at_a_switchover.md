# A forgotten follower returns at a switchover

- **Found by:** the tester of the operator's tools.
- **Showed:** `forget follower`, then `switchover` at once: the row and its alerts were back, 9 times of 9.
- **Cause:** The list of followers reaches the standbys beside the log, every few seconds, and neither command waited for it.
- **First fix:** `forget follower` makes a new copy of the list at once, and answers when each standby in reach has acknowledged it. After 5 s it gets `TIMEOUT` and says what to do. No message changed.
  The wait is in `forget` and not in the switchover, so it covers a takeover too, and no switchover can hang on it.
- **Cost:** A tick and a round trip for the command, and more for several in a row: the tester's third timed out on a full link of 100 kB/s. A standby of 0.4.0 acknowledges nothing, so the command waits up to 2 s until it has been sent the copy.
- **Test:** `tests/faults/members/forgotten_follower_returns_at_a_switchover.py`.
- **What that left:** a standby that is out of reach, and takes over before it gets the list (`forgotten_follower_returns_with_an_absent_standby.py`), or one that crashes before it has saved the list.
  To wait for absent members would fail every `forget` on a primary that has gone on alone.
- **Second fix,** which replaced that wait: `forget` is a config entry, with the follower's id and the list's new edition. A member that takes over with an older list forgets that follower too.
  The next `forget` drops those that every seat has had. With no majority the command fails, as a commit would. A member of 0.5.0 keeps the entry, but does not act on it.
