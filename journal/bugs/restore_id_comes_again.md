# Restore id comes again

- **Found by:** a check of old disks.
- **Showed:** A follower showed the restore ids 0, X and, once its machine was rebuilt across a promotion, 0 again.
- **Cause:** A follower with no witness started at 0, unless the primary had a note with its name.
- **Fix:** A new node cannot be told from a wiped one, so each takes a fresh id from the clock. Better notes were no fix: a
  follower can be restored and wiped with no link in between.
- **Test:** `tests/faults/old-disks/restore_id_comes_again.py`, and `tests/replica/start_up_test.cpp`.
