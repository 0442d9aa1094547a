# A revocation takes a relay's only worker (open)

- **Found by:** the tester of these fixes.
- **How it showed:** with two cores and a hung state disk, a returning ship did not catch up.
- **Cause:** the save hangs on the pool that also encodes bodies.
- **Fix:** none yet, and none was tried. It needs a thread of its own.
- **Test:** `tests/faults/hung-disks/revocation_takes_a_relays_only_worker.py`, expected to fail.
