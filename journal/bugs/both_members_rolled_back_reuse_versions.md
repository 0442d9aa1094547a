# A group that was rolled back reuses versions

- **Found by:** asking who else has only a disk's word.
- **Showed:** After both volumes of a pair were rolled back, versions 3 to 7 went to other commits.
- **Cause:** The loss of those commits is a limit, and the reuse of their numbers had been taken for a part of it.
- **Fix:** [An election that rests on disks is followed by a skip](../skipping-ahead.md#a-group-that-has-only-its-disks).
- **Test:** `tests/faults/pair/both_members_rolled_back_reuse_versions.py`.
