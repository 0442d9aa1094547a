# A fenced primary took a revocation

- **Found by:** a check of credentials.
- **How it showed:** `token revoke` exited 0, and no node ever heard of it.
- **Cause:** issuing and revoking did not look at the fence.
- **Fix:** both wait up to 5 s for the primary to serve, and otherwise fail as a read would.
- **Test:** `tests/faults/revocation/fenced_primary_takes_a_revocation.py`, `tests/faults/pair/replaced_primary_takes_a_revocation.py`, `tests/faults/pair/takeover_forgets_a_revocation.py`.
