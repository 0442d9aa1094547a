# A backup left out revocations

- **Found by:** a check of credentials.
- **How it showed:** after one bit of `DIR/revocations` had rotted, a restored primary fed the revoked token.
- **Cause:** a backup read the file again, and took any error for an empty list.
- **Fix:** a backup takes the list that the node enforces. A start mends either saved copy from the other.
- **Test:** `tests/faults/revocation/backup_leaves_out_revocations_that_the_node_enforces.py`.
