# A copy in place went unnoticed if it brought its attributes

- **Found by:** reading. It was the known issue `copied-in-place`.
- **Showed:** A primary was copied just before its last commit and a crash. `rsync -aX --inplace` wrote that back, and it served without the commit. So it did after a reboot with no extended attributes.
- **Cause:** Between two canaries, only the witness's content and attribute changed, and a tool can put both back.
- **Fix:** A lone primary and the library also keep the tally [in a file's name](../a-tally-in-a-name.md).
- **Still open:** An exact copy on a file system with neither births nor lasting handles.
- **Cost:** A third sync for each batch, and `rsync` of a busy state directory can report a vanished file.
- **Test:** `tests/faults/history/copied_in_place_with_its_attributes.py`, `copied_in_place_exactly.py`, and `tests/replica/witness_test.cpp`.
- **What is left** is shown by `copied_in_place_with_no_births_or_handles.py`, which is expected to fail.
