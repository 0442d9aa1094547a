# `--resume` after a mistyped option imported nothing

- **Found by:** the tester of known bugs.
- **Showed:** It exited 0, and 200 keys differed from the file.
- **Cause:** As resume_after_a_full_state_disk_imports_nothing.
- **Fix:** The same.
- **Test:** `tests/faults/tools/resume_after_a_mistyped_option_imports_nothing.py`.
