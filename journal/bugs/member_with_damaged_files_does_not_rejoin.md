# Member with damaged files does not rejoin

- **Found by:** a check of the group.
- **Showed:** A member without `data`, or with both headers bad, exited 3.
- **Cause:** Only a damaged log counted as replaceable.
- **Fix:** A member of several is then in doubt. An empty store stands in until a copy begins, so a file that was only moved can be put back.
- **Test:** `tests/faults/group/member_with_damaged_files_does_not_rejoin.py`.
