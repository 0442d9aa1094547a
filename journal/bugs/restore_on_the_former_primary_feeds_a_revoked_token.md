# A restore on the former primary fed a revoked token

- Found by: the tester of upgrades and monitoring.
- Showed: 0.4.0 alone. A standby is promoted, takes a backup, revokes a token and is lost. The backup is restored on the first machine, which has its old state directory. There is no hold and no word of revocations, and the thief is fed new commits. The same happened once on a pair's member that had been down during the revocation.
- Cause: `may_be_old()` trusts any witness that is present and no copy, even one from before the backup's jump (`src/replica/offline/restore.cpp`, used at `src/node/succession.cpp`). `led_to()` already sees both cases.
- Fix: Every promotion and every restore of a primary holds the tokens until `token confirm`. The rule that guessed when a list was current is deleted.
- Test: `tests/faults/grants/restore_on_the_former_primary_feeds_a_revoked_token.py`.
