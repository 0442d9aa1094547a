# A killed supervisor left orphans that locked it out

- **Found by** the tester of "known bugs, tried".
- **How it showed:** Root ran `followers` on another user's directories and was killed. Its children ran on, and the next start exited 2.
- **Cause:** `seteuid` clears the parent-death signal.
- **Fix:** It is set again after the change of user. There and after `fork`, a parent that has ended meanwhile is noticed.
- **Test:** `tests/faults/links/killed_supervisor_leaves_orphans_that_lock_it_out.py`.
