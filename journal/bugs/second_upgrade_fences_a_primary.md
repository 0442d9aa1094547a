# A second upgrade, after the first was undone, fences the primary

- **Found by:** a check of the operators' tools.
- **Showed:** It said that its witness was a copy, and waited for a ship.
- **Cause:** The older release had made a new witness, and left the first upgrade's seal.
- **Fix:** Undoing an upgrade takes a restore, whose version is the time in microseconds. An old witness whose version is later than the seal's birth is therefore no copy.
- **Test:** `tests/faults/old-disks/second_upgrade_fences_a_primary.py`.
