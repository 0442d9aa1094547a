# The cleaner stopped commits on a tight disk

- **Found by:** the tester of failures at scale.
- **Showed:** Commits stopped for 3 to 6 s, again and again.
- **Cause:** Commits that waited for a checkpoint made the store look idle. The cleaner then went at full speed, its own unsaved pages kept them waiting, and it went before the checkpoint.
- **Fix:** Once a checkpoint is due, an urgent cleaner takes only the steps that its pace requires. That alone left stops of up to 8 s, since the pace itself took that long. So commits also get their turn half a second after the last checkpoint began. They still wait for a whole pass when under 6 segments of room are left.
- **Test:** `tests/faults/recovery/cleaner_stops_commits_on_a_tight_disk.py`.
