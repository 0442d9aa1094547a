# A commit that got TIMEOUT took effect after a read on its connection had missed it

- Found by: the tester of the core, whose record showed it 4 times in 4 minutes.
- Showed: a pair's standby restarts or stalls. `INCR` gets `TIMEOUT`, the `GET` behind it gives the old value, and later the key has the new one. That broke "a read sees the commits before it on its connection".
- Cause: `TIMEOUT` ends the client's wait, but the entry stays in the log. The connection then had nothing pending, so its read ran at once.
- Fix: the `TIMEOUT` of a commit that is in the log tells the connection its version. A read below that gets `TIMEOUT` too, and the connection is closed once it has been idle for a second.
- Cost: while the group waits, which on a full disk can be hours, such a connection cannot read. A pool that keeps it busy must drop it. A read on another connection still misses the commit, as it may miss any
  that is under way. So does one behind a resend that timed out.
- Test: `tests/faults/pair/timed_out_commit_lands_after_a_read.py`, and `full_standby_fails_a_writers_reads.py` for other connections.

| Other option | Why not |
|---|---|
| Note the member's last proposed version, answer `LOADING`, and close | Built first. Its tester showed that beside a full standby every commit with an `ID` then cost a read and a connection, and that HTTP promised to keep a connection that it closed. A client that resends a pipeline after `LOADING` or a close would also repeat the commit. |
| Hold every read until the entry is decided | Reads must go on while a standby's disk is full or hung. |
