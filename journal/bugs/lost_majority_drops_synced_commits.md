# Lost majority drops synced commits

- **Found by:** a check of the group.
- **Showed:** `restore --force` on a moved survivor, or with another state directory, kept 800 of 1,000 commits.
- **Cause:** It opened the entries as a start did, which deleted them if the mark was missing.
- **Fix:** Opening them only reads, and a restore needs no mark.
- **Test:** `tests/faults/group/lost_majority_drops_synced_commits.py`.
