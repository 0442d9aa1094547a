# A costly pin keeps only 64 MiB of repairs

- **Found by:** reading, as what is left of [the first repair](costly_pin_gets_only_the_first_repair.md).
- **How it shows:** of 75 mended values of 1 MiB, 12 give `CORRUPT` under `AT` once commits have changed them. Of 20, none does.
- **Cause:** the copies of mended pages are in memory, so they have a limit.
- **Fix:** the copies [lie in the data file](../pins-that-last.md#a-mended-page).
- **Test:** `tests/faults/damage/costly_pin_keeps_only_64_mib_of_repairs.py`.
