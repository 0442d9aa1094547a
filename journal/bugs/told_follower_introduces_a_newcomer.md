# A told follower introduced a newcomer to the replaced primary

- **Found by:** a check of the core.
- **Showed:** With its directory emptied it rightly confirmed nothing, but a new follower did, and version 3 was acknowledged and abandoned.
- **Cause:** Any established follower could introduce a newcomer, even one that knew of a later history.
- **Fix:** One whose report names a version beyond the primary's introduces nobody.
- **Test:** `tests/faults/pair/told_follower_introduces_a_newcomer.py`.
