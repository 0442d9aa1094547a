# A restart of the primary forgot a follower's old name

- **Found by:** a check of the core.
- **Showed:** With the other follower at sea, commits waited under the old name too.
- **Cause:** The old name was only in memory.
- **Fix:** It [stays in the list](old_name_counts_though_its_clone_has_the_list.md).
- **Test:** `tests/faults/pair/renamed_standby_stops_commits.py`.
