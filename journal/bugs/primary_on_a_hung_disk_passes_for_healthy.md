# A primary on a hung disk passed for healthy

- Found by: the tester of upgrades and monitoring.
- Showed: A commit waited for 70 s, while state, probe and metrics showed nothing.
- Cause: Only a group measured waits.
- Fix: A primary that has had commits for 10 s and answered none is `waiting`, fails `/primaryz`, and raises `TidemarkCommitsStopped`. It costs two readings of the clock for each batch.
- Test: `tests/faults/members/primary_on_a_hung_disk_passes_for_healthy.py`.
