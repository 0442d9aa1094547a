# A revocation took a relay's only worker

- **Found by:** a check of the fix that moved this save off the fleet's loop.
- **How it showed:** with two cores and a hung state disk, a returning ship did not catch up.
- **Cause:** the save hung on the pool that also encodes bodies.
- **Fix:** the revocations are saved on a thread of their own. So is the list of followers, whose save also writes to the witness.
- **Test:** `tests/faults/hung-disks/revocation_takes_a_relays_only_worker.py`.
