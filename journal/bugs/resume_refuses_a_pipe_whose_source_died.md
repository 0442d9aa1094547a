# `--resume` refused a pipe whose source had died

- **Found by:** the tester of the fixes to tools.
- **Showed:** It exited 2 with half of the records in.
- **Cause:** A fix refused every finished note, though the manual allows an input that has grown.
- **Fix:** It refuses only if there is no further record.
- **Test:** `tests/faults/tools/resume_refuses_a_pipe_whose_source_died.py`.
