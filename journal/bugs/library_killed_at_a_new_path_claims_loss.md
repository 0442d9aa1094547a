# A library that was killed at a new path claimed a loss

- **Found by:** the tester of clients.
- **Showed:** a program that was killed in its first open of a moved directory got `kCorrupt` at every later open.
- **Cause:** a new witness noted the version first and its own id second. Without the id, the directory's `departures` said that this witness had never seen that version.
- **Fix:** the id is written first.
- **Test:** `tests/faults/recovery/library_killed_at_a_new_path_claims_loss.py`.
