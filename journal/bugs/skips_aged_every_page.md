# A skip made every page seem ancient

- **Found by:** reading, for the places that take a difference of versions for a count of commits.
- **Showed:** Nowhere on the real programs. No answer depends on these guesses.
- **Cause:** A primary skips a million versions for each second since its last commit. After that the warm-up chose leaves by size alone, the cache of records refused or evicted hot pages at their next change,
  blind changes all counted as scattered, and the cleaner wrote every patched leaf that it moved whole. The cache's own clock was capped, at a million versions.
- **Fix:** The store takes its history's last 32 gaps from the label, at its start and when its version moves by over 8,192. `CommitClock` measures all those spans.
- **Left:** The one step or delta that crosses a skip is built before its label is known, so its pages still seem old once.
- **Test:** `WarmingUp.FindsThemAcrossASkip`, `CommitClock.CountsNoVersionInAGap`, `Fleet.AStoreKnowsTheVersionsThatItsPrimarySkipped`.
