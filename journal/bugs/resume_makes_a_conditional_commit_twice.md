# `--resume` made a conditional commit twice

- **Found by:** the tester of the fixes to tools.
- **Showed:** It brought back 100 keys that clients had deleted.
- **Cause:** Conditional commits had IDs only if a key repeated, but a condition can come true again.
- **Fix:** All have IDs.
- **Test:** `tests/faults/tools/resume_makes_a_conditional_commit_twice.py`.
