# `verify` called an old copy of a member's directory sound

- **Found by:** the tester of the operator's tools.
- **Showed:** It exited 0 on a directory that lacked 50 acknowledged commits.
- **Cause:** For a member it looked only for damaged entries, and never at the witness's version.
- **Fix:** The later of the store's version and the last entry's must reach the witness's.
- **Test:** `tests/faults/tools/verify_passes_an_old_copy_of_a_member.py`.
