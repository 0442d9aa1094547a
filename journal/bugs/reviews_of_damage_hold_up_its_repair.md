# Reviews of damage held up its repair

- **Found by:** the developer, tracing the one failure of `damage/refused_compact_erases_what_mends_a_page` before 0.4.0, which came back under load.
- **Showed:** A value was not mended in 20 s, in 1 run of 40 with eight at once. Beside a whole CI, 25 of 32 took over 9 s, where 3 is usual. All of those were mended in the end.
- **Cause:** A debugger found the upkeep thread reading from the device. A leaf is inspected with all its large values, here 30 MB. That was done four times before the damage was noted, and then
  again without a pause, on the thread that grafts the repair.
- **Wrong guesses:** a log that had been let go, a lost request, and the size of the scrub's turns. With those capped, 23 of 32 were still slow.
- **Fix:** A long review is followed by a rest, and a last leaf has no neighbours to look at. Other leaves of large values are still read up to four times before their damage is noted. Beside the CI, 2 of 16 now take over 9 s.
- **The real cause** showed when that script failed in CI again. Each failed transfer, five a second, queued one more review, with no rest, and the repair waited behind them all.
- **Its fix:** A value that is listed as damaged starts no review. With twelve runs at once, the repair came 1.3 to 16.5 s after the listing, and 2 of 36 failed. It now comes after 0.4 to 1.4 s, and 24 of 24 pass.
- **Test:** `tests/faults/damage/failed_transfers_hold_up_a_repair.py`
