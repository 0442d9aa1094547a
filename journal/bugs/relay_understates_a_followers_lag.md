# A relay made a follower understate its lag

- **Found by:** reading [what a source sends](../what-a-source-sends.md).
- **Showed:** A relay held everything back for 8 s and answered pings with old heartbeats. The ship said `in_step`.
- **Cause:** Nothing signed showed that a heartbeat was made after a ping.
- **Fix:** [An anchor](../anchors-and-tags.md) bounds every date that a relay gives.
- **Test:** `tests/faults/history/relay_understates_a_followers_lag.py`, `Clocks.ARelayThatLiesInItsProofsHidesNoLag` and `RelayedProofs`.
