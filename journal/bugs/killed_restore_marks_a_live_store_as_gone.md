# A killed restore marked a live store as thrown away

- **Found by:** a check of the fixes for access, by reading.
- **How it showed:** `restore --from` was killed before it removed a header, and the primary ran on. When it later lost its headers, a start as a follower erased its pages and log.
- **Cause:** the `GONE` mark is written before the headers go, and nothing took it off a store that survived.
- **Fix:** opening a store takes the mark off, durably, before any change.
- **Test:** `tests/faults/damage/killed_restore_marks_a_live_store_as_gone.py`, and `Directory.OneThatOutlivedItsRemovalIsNotErasedWhenItLosesItsHeaders` for each point of the crash.
