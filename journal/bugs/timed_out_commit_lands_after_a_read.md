# A commit that got TIMEOUT took effect after a read on its connection had missed it

- Found by: the tester of the core, whose record showed it 4 times in 4 minutes.
- Showed: a pair's standby restarts or stalls. `INCR` gets `TIMEOUT`, the `GET` behind it gives the old value, and later the key has the new one. That broke "a read sees the commits before it on its connection".
- Cause: `TIMEOUT` ends the client's wait, but the entry stays in the log. The connection then had nothing pending, so its read ran at once.
- Fix: at a commit's `TIMEOUT` the connection notes the last version that the member has proposed. A read below that gets `LOADING`, and the connection closes.
- Cost: one refused read and a new connection for each client that had such a commit, while the group waits. A read on another connection still misses the commit, as it may miss any that is under way.
- Test: `tests/faults/pair/timed_out_commit_lands_after_a_read.py`.

| Other option | Why not |
|---|---|
| Hold every read until the entry is decided | Reads must go on while a standby's disk is full or hung, which can last for hours. |
| Refuse that connection's reads, and keep it open | A pool would hand out a connection that cannot read for as long. |
| Close it at the `TIMEOUT` | The client's resend, which is what the error asks for, would need a new connection too. |
