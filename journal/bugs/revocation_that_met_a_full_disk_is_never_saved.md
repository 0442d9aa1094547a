# A revocation that met a full disk was never saved

- **Found by:** a check of credentials.
- **How it showed:** the follower, once promoted, fed the revoked token.
- **Cause:** the list was saved once, when it grew.
- **Fix:** a failed save is tried again each second and at a stop, in every role.
- **Test:** `tests/faults/revocation/revocation_that_met_a_full_disk_is_never_saved.py`, `tests/faults/pair/revocation_that_met_a_full_disk_is_never_saved.py`.
