# A torn write and a bad sector lost the witness

- **Found by:** the tester of known bugs.
- **Showed:** A sound primary was fenced, and a follower went back under one restore id.
- **Cause:** A start rewrote the newest slot's only sound copy first.
- **Fix:** It writes and syncs the other copy first, which costs a start one sync.
- **Test:** `tests/faults/history/torn_write_and_a_bad_sector_lose_the_witness.py`.
