# A follower of 0.3.0 never leaves a skipped history

- **Found by:** the tester of upgrades and monitoring.
- **Showed:** It stayed `diverged` on a version that the successor calls abandoned.
- **Cause:** 0.3.0 leaves a history only for a jump above its version, and the successor only skips past it.
- **Fix:** The upgrade, which the changelog names. The primary lists the follower as `diverged`, with its release. A second jump on its behalf would be code for 0.3.0 alone, and cost other followers their restore ids.
- **Test:** `tests/faults/history/old_follower_never_leaves_a_skipped_history.py`. Unlike the tester's script, it upgrades the follower before it demands that it gets in step.
