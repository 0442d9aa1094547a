# The cleaner stopped commits on a tight disk

- **Found by:** the tester of failures at scale.
- **Showed:** Commits stopped for 3 to 6 s, again and again.
- **Cause:** Commits that waited for a checkpoint made the store look idle. The cleaner then went at full speed, its own unsaved pages kept them waiting, and it went before the checkpoint.
- **Fix:** Once a checkpoint is due, an urgent cleaner takes only the steps that its pace requires. That alone left stops of up to 8 s, since the pace itself took that long. So commits also get their turn half a second after the last checkpoint began. Under 6 segments of room [they still waited](commits_wait_for_a_whole_pass.md) for whole passes.
- **Test:** `tests/faults/recovery/cleaner_stops_commits_on_a_tight_disk.py`.
