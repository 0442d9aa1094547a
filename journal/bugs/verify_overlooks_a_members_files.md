# `verify` overlooked a member's files

- **Found by:** the tester of the operator's tools.
- **Showed:** It called a directory sound whose entries were damaged.
- **Cause:** It opened only the store.
- **Fix:** It reads the member's files too, through a disk that cannot write.
- **Test:** `tests/faults/tools/verify_overlooks_a_members_files.py`.
