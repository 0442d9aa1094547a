# A copy that called first stopped commits

- **Found by:** a check of the last changes to promotions.
- **Showed:** With a ship at sea, nothing was acknowledged, though the depot and its copy were in step.
- **Cause:** A regression of [keeping the old name](old_name_counts_though_its_clone_has_the_list.md). The later caller took a new id, so the copy had the listed id under the wrong name.
- **Fix:** In a synchronous list, the one with the listed name keeps the id.
- **Test:** `tests/faults/pair/copy_that_calls_first_stops_commits.py`.
