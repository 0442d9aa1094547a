# Primary mends one page in seconds

- **Found by:** a check of damage and mending.
- **Showed:** A primary mended 40 of 950 pages in 95 s.
- **Cause:** After each repair it read every other damaged page from the device again, and made a checkpoint.
- **Fix:** A mended page is struck off the list. A review reads 64 pages again, in turn. The 939 pages now take under 12 s.
- **Test:** `tests/faults/damage/primary_mends_one_page_in_seconds.py`.
