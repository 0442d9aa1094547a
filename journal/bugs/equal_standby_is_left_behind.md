# A standby with an equal disk was left behind

- **Found by** a check of the commit IDs, in 3 of 13 runs.
- **How it showed.** On three disks of 40 MB one standby stayed `no_space`. With the other down, the group refused even a delete.
- **Cause.** Entries give their room back only as whole files of 8 MB, so equal members differed by that much. The one that had kept a file more was sent no entry, and so never dropped it.
- **Fix.** On a short disk a file takes a sixteenth of the room. A standby keeps as little as 1 MiB of applied entries, so the primary's disk is the first to be short. 8 of 8 runs then passed.
- **Test.** `tests/faults/group/equal_standby_is_left_behind.py`.
