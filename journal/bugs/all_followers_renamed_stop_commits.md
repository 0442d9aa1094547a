# Commits stopped when all followers were renamed

- **Found by:** a check of the changes to promotions.
- **Showed:** Nothing was acknowledged, with every follower connected.
- **Cause:** A regression of [keeping the old name](old_name_counts_though_its_clone_has_the_list.md). Each waited for the other, which the list took for away.
- **Fix:** One that is itself waiting under a new name is not waited for.
- **Test:** `tests/faults/pair/all_members_renamed_stop_commits.py`.
