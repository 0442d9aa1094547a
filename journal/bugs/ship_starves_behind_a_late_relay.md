# A ship starved behind a late relay

Found by the tester of slices and ships. A relay that went from delta to delta moved 15 times in 90 s, and a ship below it once or twice.

**Cause.** The primary signs slices at its head, and the relay's deltas ended at other versions.

**Fix.** A source ends each further delta for such a relay at the last version that was signed for it, which it holds for up to 4 s. The relay goes on asking while a body arrives, and keeps the signatures until it gets there. Without that second part the ship moved with every other delta. A relay above the late one encodes those deltas itself, since a copy would end elsewhere.

**Test.** `LateRelay.FeedsAShipWithMostOfItsOwnDeltas`, and `tests/faults/transfers/ship_starves_behind_a_late_relay.py`.
