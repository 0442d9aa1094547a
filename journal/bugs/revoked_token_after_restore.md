# A restore onto a new disk forgot revocations

- **Found by:** the documents' own list of limits.
- **How it showed:** a follower that was revoked after the backup read new commits.
- **Cause:** the only list was on the lost disk.
- **Fix:** a second copy is kept beside the witness, and a restore of a primary takes the lists of the nodes that it
  reaches, with `--force` too. If both disks are lost and no node answers, nothing can tell.
- **Test:** `tests/faults/revocation/revoked_token_after_restore.py`, and
  `restore_on_a_new_machine_asks_its_peers.py` beside it.
