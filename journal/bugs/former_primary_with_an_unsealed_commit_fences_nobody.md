# A former primary with an unsealed commit fenced nobody

- **Found by:** the tester of known bugs.
- **Showed:** It said `diverged`, and a rolled-back primary that lacked its commit went on serving.
- **Cause:** Its last version had no signature, and a follower has no key.
- **Fix:** It [attests that version](../attesting-a-version.md) with a key for the epoch, from its witness.
- **Test:** `tests/faults/history/former_primary_with_an_unsealed_commit_fences_nobody.py`, and `StartUp.AKilledPrimaryProvesAVersionThatItNeverSealed`.
