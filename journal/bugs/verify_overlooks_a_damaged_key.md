# Verify overlooks a damaged key

- **Found by:** a check of the operator's tools, as a lead.
- **Showed:** `verify` called a directory sound on which the primary could not start.
- **Cause:** It never read `primary.key`.
- **Fix:** If the file is there, it must parse and be the database's key. Otherwise `verify` names it, and exits with 3.
- **Test:** `tests/faults/damage/verify_overlooks_a_damaged_key.py`.
