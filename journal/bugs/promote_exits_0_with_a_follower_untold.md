# `promote` exits 0 with a follower untold

- **Found by:** a check of the operator's tools.
- **Showed:** A ship crashed between the survey and the announcement, and then confirmed 200 commits for the old primary.
- **Cause:** That was only a warning.
- **Fix:** With `--sync-followers` it exits 6. Still open: a follower of 0.2.0 or older is told, but forgets it at a restart. Refusing every such follower would make each promotion in a half-upgraded fleet need `--force`.
- **Test:** `tests/faults/pair/untold_ships_confirm_for_the_old_primary.py`.
