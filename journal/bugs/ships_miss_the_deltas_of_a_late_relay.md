# Ships miss the deltas of a late relay

- **Found by:** the tester of the fixes to transfers.
- **Showed:** Where a late relay fed a second relay, or a paced second slice, ships moved on at only 4 to 6 of its 10 deltas. One stood still for 85 s. Nothing wrong was served.
- **Cause:** The fix of `ship_starves_behind_a_late_relay` ends each delta at the last signing. Each slice asked on its own timer, so that signing covered only one of them.
- **Fix:** A late relay gathers the requests. Each that it sends names every slice asked for in the last 20 s, and the relays below it are told of every signing. A relay that is catching up goes on asking, even with no body under way.
- **Not chosen:** Standing requests at the primary. Every signing for anyone would then include all the slices of every late relay.
- **Cost:** While a relay is late, a request can wait there for 250 ms, or a second with 150 slices, and paced slices are signed as often as the others.
- **Later:** At a load of about 100 on 32 cores the relay moved 26 times, and both ships 13. That was [another bug](ships_miss_a_delta_that_follows_steps.md).
- **Test:** `LateRelay.FeedsEverySliceBelowItWithMostOfItsOwnDeltas`, and `tests/faults/transfers/ships_miss_the_deltas_of_a_late_relay.py`.
