# `--resume` after a full state disk imported nothing

- **Found by:** the tester of the operator's tools.
- **Showed:** It exited 0, and 200 keys differed from the file.
- **Cause:** The failed import could leave no word of itself, so the resume took a finished import's note.
- **Fix:** No failure can be relied on to leave word. So `--resume` refuses the note of a finished import unless the input has grown, and the rule for doubtful attempts is gone.
- **Test:** `tests/faults/tools/resume_after_a_full_state_disk_imports_nothing.py`.
