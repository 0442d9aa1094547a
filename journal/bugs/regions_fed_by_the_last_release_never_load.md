# Regions fed by 0.3.0 never loaded

- **Found by** the tester of "upgrades and monitoring".
- **How it showed:** Under a shared rate a ship dropped its own links 80 times in 70 s.
- **Cause:** Such a source takes a new rate only on a new link, and resumes only whole chunks.
- **Fix:** The link is given up only between chunks. The old rate holds until then.
- **Test:** `tests/faults/links/regions_fed_by_the_last_release_never_load.py`.
