# Half a range in a file emptied a slice

- **Found by:** the tester of the operator's tools.
- **Showed:** `slice set --config` exited 0 with no ranges.
- **Cause:** Values from a file were not counted as those of the command line are.
- **Fix:** They are.
- **Test:** `tests/faults/tools/half_a_range_in_a_file_empties_a_slice.py`.
