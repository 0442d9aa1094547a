# An heir that was level did not fetch the IDs that it lacked

- **Found by:** a check of the core.
- **Showed:** After a planned handover 12,268 of 20,000 resends applied twice, though a depot that answered had every ID.
- **Cause:** [The standby's delta outran its IDs](promotion_forgets_the_ids_of_a_burst.md), and `promote` called only peers that were ahead.
- **Fix:** If the heir's IDs have a gap, `promote` also calls up to three peers that are level, and then surveys the fleet again. IDs that are missing after its last batch leave no gap, and are not noticed.
- **Test:** `tests/faults/pair/takeover_forgets_the_ids_of_a_burst.py`, `tests/faults/pair/handover_to_a_standby_just_back_forgets_ids.py`.
