# A second burst before a crash went uncounted

- **Found by:** the tester of the fixes to links.
- **Showed:** A follower was killed in a burst that came just as it lowered its saved count after another. It forgot up to 0.9 MB.
- **Cause:** The file was lowered at once, while the source still had [the larger credit](burst_before_a_crash_goes_uncounted.md).
- **Fix:** The credit is lowered first, and the file a second later. A source that takes longer to hear can still pass it. Waiting for the answer to a ping would close that, and was not built.
- **Test:** `tests/faults/links/second_burst_before_a_crash_goes_uncounted.py`.
