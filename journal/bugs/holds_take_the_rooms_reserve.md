# Transfers and spools took the room's reserve

- **Found by:** the simulator, `ships` seed 7. It came with the reserve.
- **Showed:** A commit got NOSPACE while slow ships kept old pages.
- **Cause:** Holds and spools shared out the free disk as if commits could use all that they left.
- **Fix:** Both leave the reserve out first.
- **Test:** `Seeds.Ships`.
