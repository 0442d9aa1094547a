# A backup lost the doubt about a damaged list

- Found by: the tester of the fixes to tokens and slices.
- Showed: A primary that is held for a damaged list can be backed up, as the manual says. A relay seeded from that backup has no hold, and feeds the revoked token a commit made after its revocation.
- Cause: `in_doubt` is a flag of one node's file. `ReplicaNode::file_source` and `open_export` pass on only the names. By reading, an archive has the same.
- Fix: A backup says that its node fed nobody, and a restore saves the list as in doubt.
- Test: `tests/faults/grants/backup_of_a_damaged_list_feeds_a_revoked_token.py`.
