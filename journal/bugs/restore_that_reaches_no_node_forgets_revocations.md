# A restore that reaches no node forgets later revocations (K29, open)

- **Found by:** the tester of credentials.
- **How it showed:** a token that was revoked after the backup reads the restored primary, until a node that knows of the revocation is in touch.
- **Cause:** both of the primary's directories are lost, so nothing on the new machine has the revocation.
- **Fix:** none is possible. Take two histories that differ only in whether that token was revoked. The backup, the key, the token and every byte that reaches the new machine are the same in both.
  Refusing all earlier tokens would lock the whole fleet out after each such restore, and with it the only nodes that could tell.
- **Test:** `tests/faults/revocation/restore_that_reaches_no_node_forgets_revocations.py`, expected to fail.
