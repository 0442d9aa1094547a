# An undo overwrites a later write of the same value

- **Found by:** review.
- **Showed:** A key that was written again between `diff --until` and its import, with the same value, was undone.
- **Cause:** The lines' conditions compared values.
- **Fix:** `IFUNWRITTEN` compares the key's stamp in the writer. For an absent key the gap's stamp is of no use, since the import itself writes the neighbours, so only a delete that the primary remembers counts.
- **Test:** `test_a_window_is_undone_and_later_writes_stay`, `test_a_condition_on_a_version_sees_a_write_that_changed_nothing`.
