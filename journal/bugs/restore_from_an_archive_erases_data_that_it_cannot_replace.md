# A restore from an archive erased data that it could not replace

- **Found by:** the tester of the operator's tools.
- **Showed:** It passed the check of room, erased the data, and exited 4.
- **Cause:** The deltas' pages were priced at the base's average.
- **Fix:** They are priced at an upper bound: their raw size, or the base again with all the unpacked bytes that the deltas add, whichever is less. The cost: it may ask for up to twice the base's room.
- **Test:** `tests/faults/tools/restore_from_an_archive_erases_data_that_it_cannot_replace.py`.
