# A later pin ended an earlier one

- **Found by:** the history checker.
- **How it showed:** with default settings and a roomy disk, a pin of ten minutes answered `EXPIRED` within seconds.
- **Cause:** the budget ended its oldest holder when it was overrun.
- **Fix:** it [refuses newcomers](../pins-that-last.md), and ends only transfers. The history checker no longer excuses an early end on a roomy disk.
- **Test:** `tests/faults/limits/a_later_pin_ends_an_earlier_one.py`.
