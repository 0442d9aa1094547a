# A clone lifts the fence of an old primary

- **Found by:** a review of 0.3.0.
- **Showed:** A primary that was put back served and forked once an old image of its depot called.
- **Cause:** It ticked its followers off by id.
- **Fix:** It waits for `restore`: ../one-standing.md.
- **Test:** `tests/faults/old-disks/clone_lifts_the_fence_of_an_old_primary.py`.
