# A slow `diff` undid writes after its window

- **Found by:** the tester of faults that other systems had.
- **Showed:** It undid 200 writes that were made 7 s after `--until`.
- **Cause:** The clock was read again after the first point's files were checked.
- **Fix:** Every time ago counts from the command's start.
- **Test:** `tests/faults/tools/slow_diff_undoes_writes_after_its_window.py`.
