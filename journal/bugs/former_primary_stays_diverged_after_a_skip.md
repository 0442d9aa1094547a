# A former primary stayed diverged after its heir had skipped

- **Found by:** the developer of history, in one run of `old-disks/killed_primary_that_had_skipped_never_rejoins` under load.
- **Showed:** It refused a snapshot below its own version, and never asked for another.
- **Cause:** A follower without a signed version stops asking once a body shows a fork, until its source's history changes. It took that history from the Answer, which already had the skip. The body was from just before.
- **Fix:** It notes the body's own history. If the source's is another, it asks for a fresh body.
- **Test:** `SplitBrain.AKilledPrimaryThatHadSkippedAheadAsksAgainAfterABodyOfAnotherLineageThanTheAnswer`.
