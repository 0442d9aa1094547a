# A restore beside an old release's state fed a revoked token

- Found by: the tester of upgrades and monitoring.
- Showed: A primary of 0.2.0 or 0.1.0 loses its disk, and 0.4.0 restores a backup from before a revocation. The thief is fed, with no hold. One start of 0.4.0 before the loss prevents it.
- Cause: Those releases kept no revocations in the state directory, but their witness counts as sound (`src/replica/offline/restore.cpp`).
- Fix: Every promotion and every restore of a primary holds the tokens until `token confirm`. The rule that guessed when a list was current is deleted.
- Test: `tests/faults/grants/restore_beside_an_older_state_directory_feeds_a_revoked_token.py`.
