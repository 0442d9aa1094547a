# In the simulator, a resend got UNKNOWN after both headers rotted

- **Found by:** the simulator, cluster seed 3107165 at cc45801.
- **Showed:** The model called it a forgotten ID.
- **Cause:** The power failed between a checkpoint and the copy of its header, and then both headers rotted. The spare named a log that had been let go. The primary took those versions from a follower, which has no IDs with a `SINCE`, and so answered `UNKNOWN`, as promised when in doubt. The model knew of that only for damage to `log.*` and `ids.*`.
- **Fix:** The model allows `UNKNOWN` too if the damage moves the start of the primary's replay back. One rotten header, or two with a current spare, excuse nothing.
- **Test:** `Regression.NoResendAppliesTwiceAfterAStartFromAnOlderSpareHeader`: a resend with `SINCE` gets `UNKNOWN`, one without gets its first answer, and neither takes a version.
