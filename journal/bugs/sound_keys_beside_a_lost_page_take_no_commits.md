# Sound keys beside a lost page took no commits

- **Found by:** the tester of the store.
- **Showed:** With 18 keys lost, puts of 29 others got `CORRUPT`.
- **Cause:** A leaf that overflows or thins out is pooled with its siblings, and so must read them.
- **Fix:** A single primary tries such a commit again with pages that split alone. An operation in the log says so, since a replay that can read the sibling must make the same tree. A group does not: its members mend the sibling, and one of 0.4.0 could not apply that operation.
- **Test:** `tests/faults/recovery/sound_keys_beside_a_lost_page_take_no_commits.py`.
