# `restore` misses a program's witness

- **Found by:** a check of the library's fixes.
- **Showed:** It said that nothing was lost, and the program still could not open.
- **Cause:** The shell had another state directory.
- **Fix:** `--accept-damage` always jumps, and the error names the state directory.
- **Test:** `tests/faults/library/library_restore_misses_the_programs_witness.py`.
