# A survivor's second restore started no hold

- **Found by:** the tester of the operator's tools.
- **Showed:** A member's `restore --force` was killed late and run again. It said that the primary feeds nobody, and a revoked token was fed.
- **Cause:** A try that can no longer be taken back has no plan to fetch by. So nothing was approved, and the default approval holds no token and asks no follower.
- **Fix:** Such a try has its plan approved as a backup's is: it asks the fleet, holds the tokens and leaves its jump, and only fetches nothing.
- **Test:** `tests/faults/tools/repeated_restore_of_a_survivor_feeds_a_revoked_token.py`.
