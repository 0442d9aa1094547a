# `--resume` overwrote clients' later commits

- **Found by:** the tester of the operator's tools.
- **Showed:** After Ctrl-C it put 700 changed records back.
- **Cause:** The commits beyond the note were shut out, and sent again under new IDs.
- **Fix:** They go under their old IDs, so those that were made are not made again. Only if the input has changed there, or the IDs are forgotten, do they go as new ones.
- **Test:** `tests/faults/tools/resume_overwrites_a_later_commit.py`.
