# New handles on FUSE fenced a primary

- **Found by:** the tester of the fixes to the witness.
- **Showed:** After a new mount or an eviction, a primary that had stopped cleanly was fenced.
- **Cause:** Our [tally in a name](../a-tally-in-a-name.md) knew its file by the handle where there are no births, and FUSE gives new ones.
- **Fix:** On FUSE the handle does not count.
- **Cost:** Without births, an exact copy in place goes unnoticed there, as before.
- **Test:** `tests/faults/history/new_handles_on_fuse_fence_a_primary.py`.
