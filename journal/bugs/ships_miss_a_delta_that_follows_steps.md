# Ships missed a relay's delta that followed a few steps

- **Found by:** `ships_miss_the_deltas_of_a_late_relay`, once, on a busy machine. It was listed as `late-relay`.
- **Showed:** The relay moved 26 times, and its ships 13. Busy cores alone did not repeat it: three runs on two crowded cores passed. A slower load did at once, with 21 moves against 13.
- **Cause:** A busy machine slows the script's load. The deltas then take under 4 s, so the relay is sent a few steps after each. One step made its source forget that it went from delta to delta, so the next delta ended at the head, where nothing was signed. In the simulation a ship got 0 of 20 deltas.
- **Fix:** The source goes on ending deltas at signed versions until a step has reached its head. The ship then got 23 of 23.
- **Not chosen:** Signed ends for every delta of a relay that feeds slices. A crowd of returning relays could then share no body. So the first delta after a relay was in step can still pass its ships by, and they move with the next.
- **Cost:** A source holds a signed version for up to 4 s for a relay that is late with steps, as it did for one that went by deltas.
- **Test:** `LateRelay.FeedsAShipWithDeltasThatFollowAFewSteps`, which fails without the fix.
- **A changed test:** The script counted each step of the relay as a move that the ships owed, though slices are signed at most four times a second. With the fix the simulation had 106 moves against 29, with no delta missed. The script now asks each ship to move with over two thirds of the relay's deltas, or over 20 times as before. Where the relay takes only deltas, as on an idle machine, that asks the same.
- **Runs:** All 15 passed at a load average of about 120, with the load's pause from 20 to 55 ms. On two cores shared with 12 busy loops the relay took only five deltas in two runs of three, and the ships four. The old check passes that. Mine at first wanted five, and now wants four.
