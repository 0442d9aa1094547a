# A fenced or mending primary told no revocation

- **Found by:** reading the code.
- **How it showed:** a relay that had missed one called such a primary, and went on feeding the token.
- **Cause:** as for [a replaced primary](replaced_primary_keeps_a_revocation_to_itself.md).
- **Fix:** the same. A mending primary also takes its helper's list.
- **Test:** `tests/faults/revocation/primary_that_does_not_serve_tells_no_revocation.py`.
