# A passing read error left abandoned commits unsaved

- **Found by:** the tester of failing disks.
- **Showed:** A block of `data` failed for 3 s. 164 of 200 commits were saved, and the data was replaced.
- **Cause:** A failed read looked the same as wrong bytes, and such a page was skipped.
- **Fix:** `FailedReads` tells them apart. If the page was born after the fork, the node keeps its data, says why, and tries again. A sector that never reads again thus needs an operator.
- **Test:** `tests/faults/recovery/passing_read_error_leaves_abandoned_commits_unsaved.py`.
