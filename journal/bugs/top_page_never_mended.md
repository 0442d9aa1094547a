# Top page never mended

- **Found by:** a check of damage and mending.
- **Showed:** A damaged root above more than 256 MiB was never mended.
- **Cause:** A repair was the whole subtree, held in memory.
- **Fix:** A large subtree comes [a level at a time](../repairs-of-any-size.md).
- **Test:** `tests/faults/damage/top_page_never_mended.py`, and `tests/fleet/lost_page_test.cpp`.
