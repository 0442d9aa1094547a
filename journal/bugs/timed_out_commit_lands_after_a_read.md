# A commit that got TIMEOUT took effect after a read on its connection had missed it

- Found by: the tester of the core, whose record showed it 4 times in 4 minutes.
- Showed: a pair's standby restarts or stalls. `INCR` gets `TIMEOUT`, the `GET` behind it gives the old value, and later the key has the new one. That broke "a read sees the commits before it on its connection".
- Cause: `TIMEOUT` ends the client's wait, but the entry stays in the log. The connection then had nothing pending, so its read ran at once.
- Fix: the `TIMEOUT` of a commit that is in the log tells the connection its version. A read below that gets `TIMEOUT` too, and if the commit is still open a second later, the connection is closed between two requests.
- Cost: such a client cannot read for a second or two, and then connects again. A read on another connection still misses the commit, as it may miss any
  that is under way. So does one behind a resend that timed out.
- Untraced: in one run of three beside a full standby, node-redis clients with a timeout of 2 s repeated writes, and in none of four on the earlier program. None had had a read refused.
- Test: `tests/faults/pair/timed_out_commit_lands_after_a_read.py`, `full_standby_fails_a_writers_reads.py` for other connections, and `pinging_client_reads_nothing_beside_a_full_standby.py` for the close.

| Other option | Why not |
|---|---|
| Note the member's last proposed version, answer `LOADING`, and close | Built first. Its tester showed that beside a full standby every commit with an `ID` then cost a read and a connection, and that HTTP promised to keep a connection that it closed. A client that resends a pipeline after `LOADING` or a close would also repeat the commit. |
| Close it only once it is idle | Built next. Its tester showed that node-redis with the manual's pings then never read again while a standby's disk was full. |
| Close it a second after the refused read, whatever has happened since | Built third. Its tester showed that a primary which had recovered then cut a pipeline in two, and node-redis repeated acknowledged writes (`close_cuts_a_pipeline_in_two.py`). |
| Close it within a transaction too | Its fourth tester showed that ioredis then made half of one (`close_cuts_a_transaction_in_two.py`). A connection with an open `WATCH` or `MULTI` therefore stays, and cannot read until that ends. |
| Hold every read until the entry is decided | Reads must go on while a standby's disk is full or hung. |
