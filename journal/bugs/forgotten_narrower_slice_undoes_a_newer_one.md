# A forgotten narrowing undid a newer `slice set`

- **Found by:** the developer of grants, as what an earlier fix left open.
- **Showed:** A primary and its clock were rolled back over a narrowing. The operator widened the slice, and the primary restarted. A late ship brought the narrower ranges back, without a word.
- **Cause:** A forgotten definition was let through if it was narrower, unless the slice had been set in this run. After a restart the primary cannot tell whether its own is from before the snapshot or after the rollback.
- **Fix:** Any forgotten definition with other ranges holds the tokens. It proves that changes were lost, and a revocation may be among them. That deleted both exceptions.
- **Cost:** A rollback over a narrowing now needs `token confirm`, as one over a widening did.
- **Test:** `tests/faults/grants/forgotten_narrower_slice_undoes_a_newer_one.py`.
