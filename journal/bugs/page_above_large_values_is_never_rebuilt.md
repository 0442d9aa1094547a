# A page above large values was never rebuilt

- **Found by:** the tester of the store.
- **Showed:** A leaf with 80 MB of values stayed damaged, with no word of why, and `give-up` deleted 41 keys.
- **Cause:** The follower's proof and the primary's commit each had to fit 64 MiB, and the follower swallowed its error.
- **Fix:** A page is rebuilt in as many parts as it takes, and a follower logs why it cannot answer. See [repairs-in-parts.md](../repairs-in-parts.md).
- **Test:** `tests/faults/recovery/page_above_large_values_is_never_rebuilt.py`, and `RangeProof.OneThatIsCutShortNamesAllThatItLeavesOut`.
