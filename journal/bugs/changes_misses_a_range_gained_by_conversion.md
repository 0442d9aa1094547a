# `CHANGES` missed a range that came by conversion or backup

- **Found by:** the tester of slices and ships.
- **Showed:** It gave no `OUTSIDE`, and none of the range's 1,000 keys.
- **Cause:** Gained ranges were noted only against the last label, which both drop. The list also forgot its oldest entries.
- **Fix:** Both pass the old label on. With none, every range counts as gained at the first version. The oldest entries merge into one of all keys.
- **Test:** `tests/faults/history/changes_misses_a_range_gained_by_conversion.py`.
