# Inbox outlives the turn into a slice

- **Found by:** a check of slices.
- **Showed:** A whole follower that was killed during a transfer and started with a slice's token kept outside values in `inbox`.
- **Cause:** The file was missing from the list of those that a change of token erases.
- **Fix:** It is erased with them, before the directory is marked as the slice's.
- **Test:** `test_turning_into_a_slice_erases_what_had_arrived_of_a_transfer` in `tests/e2e/test_slices.py`.
