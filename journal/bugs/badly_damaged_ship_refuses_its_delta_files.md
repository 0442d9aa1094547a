# A badly damaged ship refused its delta files

- **Found by** the tester of "known bugs, tried".
- **How it showed:** With 9,000 damaged pages, each file was `CORRUPT`.
- **Cause:** A ticket named only the damage that could be listed.
- **Fix:** Tickets and links make their floors in one place, which asks for everything then. Keys that reads have noted no longer keep the list short of its limit.
- **Test:** `tests/faults/links/badly_damaged_ship_refuses_its_delta_files.py`.
