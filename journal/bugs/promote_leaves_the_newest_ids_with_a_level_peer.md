# A promotion left the newest IDs with a level peer

- **Found by:** a check of the shared IDs.
- **Showed:** A capped heir was promoted beside a level follower that had every ID, and 100 of 200 resends applied again.
- **Cause:** `promote` called a level peer only for a gap between batches. Nothing marks batches that are missing at the end.
- **Fix:** It also calls if its newest batch ends before its version. That costs up to three calls and a second survey, also when the last commits simply had no such ID.
- **Left:** An heir with no batch at all asks no level peer, or every promotion of a database without such IDs would pay that cost. Nor does one that lacks only conflicts at its last version. Both are from reading the code.
- **Test:** `tests/faults/pair/takeover_forgets_the_ids_of_a_burst.py`.
