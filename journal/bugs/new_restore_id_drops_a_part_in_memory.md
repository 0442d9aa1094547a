# A new restore id dropped a part that was in memory

- **Found by:** the developer of history, in one of 6,000 cluster seeds: 704478 at 61a13cab.
- **Showed:** A follower refused its primary's body, with "a key out of order", and then took a fresh one. Nothing wrong was served.
- **Cause:** It had asked for the rest of a delta that it was building in memory. It then took a new restore id, which turns that part back into waiting chunks. The next body staged only a part that was still in memory, and so built on nothing.
- **Fix:** It stages those chunks too.
- **Test:** `DeltaInMemory.CountsTowardANewerTargetThoughTheRestoreIdChangesAfterTheWant`.
