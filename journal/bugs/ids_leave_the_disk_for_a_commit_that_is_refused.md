# IDs left the disk for a commit that was refused

- **Found by:** the tester of the store's fixes.
- **Showed:** a put of 8 MiB made 6 MB of IDs leave, got `NOSPACE`, and a kill then forgot them.
- **Cause:** whether they could help was judged by all the IDs, though they give back only the margin. And they returned only to a disk with the whole margin free.
- **Fix:** it counts what they would really give back, less one file. They return as soon as a new copy fits beside the reserve, but not within 3 s of making way.
- **Test:** `tests/faults/recovery/ids_leave_the_disk_for_a_commit_that_is_refused.py`.
