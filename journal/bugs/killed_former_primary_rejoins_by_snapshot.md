# A killed former primary rejoined by snapshot

- **Found by:** the tester of known bugs.
- **Showed:** It fetched all 31 MB, though none of its commits was abandoned.
- **Cause:** A seal reached the witness only with the next commit, and no delta builds on an unsigned version.
- **Fix:** An idle primary writes its last seal there within 2 s, and a follower gives that header to its data. A write at each seal would close those 2 s too, but hold up the next commit.
- **Test:** `tests/faults/history/killed_former_primary_rejoins_by_snapshot.py`.
