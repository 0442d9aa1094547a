# A full ship ignored a narrower slice

- **Found by** the tester of "slices and ships".
- **How it showed:** It stayed `no_space` until the next commit.
- **Cause:** It tried again only for a higher version, and heard nothing of definitions.
- **Fix:** Pulses have the number of the slice's latest definition, and a higher one is tried too.
- **Test:** `tests/faults/links/full_ship_ignores_a_narrower_slice.py`.
