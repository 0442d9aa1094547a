# A replaced primary kept a revocation to itself

- **Found by:** reading the code.
- **How it showed:** a token that was revoked just before a failover read the new primary, also after the old one was back.
- **Cause:** the list went only to a follower that was welcomed, and a fenced primary welcomes none.
- **Fix:** under protocol 3 it also goes before a refusal and before the answer to an inquiry. Older callers would take it for an error.
- **Test:** `tests/faults/revocation/replaced_primary_keeps_a_revocation_to_itself.py`, `tests/faults/pair/takeover_forgets_a_revocation.py`.
