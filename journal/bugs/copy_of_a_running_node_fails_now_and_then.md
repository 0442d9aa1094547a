# The scripts' copy of a running node failed now and then

- **Found by:** CI, in `old-disks/primary_machine_put_back`.
- **Showed:** `cp -a` exited with 1 during the set-up. Its message was not kept.
- **Cause:** Most likely the node replaced its seal between cp's listing and its reading. It does so within half a second of each change.
- **Fix:** The scripts' `copy_out` starts again, up to five times. Nothing that they check has changed.
