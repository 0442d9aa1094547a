# A repair started over at each contact

- **Found by** the tester of "whole followers and relays".
- **How it showed:** A repair of 12 MB never ended on contacts of 6 MB.
- **Cause:** Each damaged range went back to floor 0, since what was staged might point to the bad page.
- **Fix:** The staged tree is searched for the bad page or value, and the range counts as built if it is not there.
- **Test:** `tests/faults/links/repair_starts_over_at_each_contact.py` and `Repair.GoesOnFromWhatEarlierBodiesHaveMended`.
