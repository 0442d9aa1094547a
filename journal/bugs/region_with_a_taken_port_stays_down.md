# A region with a taken port stayed down

- **Found by** the tester of "slices and ships".
- **How it showed:** A reload gave a region an address in use. It restarted every 2 s and served nothing.
- **Cause:** Only exits 2 and 3 counted as a refusal, and a failed bind exits 1.
- **Fix:** Exit 1 with settings that have never served also goes back to the earlier ones, unless another follower was stopping at the start and may have held the address. `test_followers.py` swaps two addresses.
- **Test:** `tests/faults/links/region_with_a_taken_port_stays_down.py`.
