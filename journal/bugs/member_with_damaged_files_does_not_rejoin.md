# Member with damaged files does not rejoin

- **Found by:** the tester of the group.
- **Showed:** A member without `data`, or with both headers bad, exited 3.
- **Cause:** Only a damaged log counted as replaceable.
- **Fix:** A member of several begins an empty store and takes a copy. It keeps its id and its entries.
- **Test:** `tests/faults/group/member_with_damaged_files_does_not_rejoin.py`.
