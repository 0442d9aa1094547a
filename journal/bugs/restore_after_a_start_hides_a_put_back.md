# A restore after a start hid that a machine was put back

- **Found by:** a check of the core.
- **Showed:** A depot was put back from files, started, stopped and restored, as the manual says. `promote` exited 0, and 50 confirmed commits were gone.
- **Cause:** The start turned the mark of a copy into an ordinary doubt, and the restore kept only some kinds of doubt.
- **Fix:** A restore keeps every doubt, until the follower has been current again.
- **Test:** `tests/faults/pair/restore_after_a_start_hides_a_put_back.py`.
