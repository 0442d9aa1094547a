# Any cap turned the wait for IDs off

- **Found by:** a check of the shared IDs.
- **Showed:** Under `--sync-followers 1` and `--max-rate 1gbit`, 5,632 to 7,296 of 20,000 acknowledged commits applied again after a promotion.
- **Cause:** Data waited for its IDs only on a link with no cap at all.
- **Fix:** It waits under any cap above 2 Mbit/s. The IDs keep to their eighth of the cap, the feed wakes when the next may go, and the wait has the same limit as on any link.
- **Test:** `tests/faults/pair/takeover_forgets_the_ids_of_a_burst.py`.
