# A restore that reaches no node forgets later revocations

- **Found by:** a check of credentials.
- **How it showed:** a token that was revoked after the backup read the restored primary.
- **Cause:** both of the primary's directories are lost, so nothing on the new machine has the revocation.
- **Fix:** that primary feeds nobody until `token confirm`, and meanwhile takes revocations from its callers. This note used to
  call a fix impossible, since the two histories look alike. That only shows that the primary must wait in both.
- **Test:** `tests/faults/revocation/restore_that_reaches_no_node_forgets_revocations.py`.
