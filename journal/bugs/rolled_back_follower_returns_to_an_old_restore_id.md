# A rolled-back follower returned to an old restore id

- **Found by:** the tester of the fixes to history.
- **Showed:** Its ids were A, B and A again. No version went back under one id.
- **Cause:** It took B at a reboot at sea. A rollback and another reboot erased B before the primary had heard of it, and catching up kept A.
- **Fix:** Catching up [keeps no id](../rollbacks-and-reboots.md#the-wrong-guess-a-voucher-as-a-bound).
- **Test:** `tests/faults/history/rolled_back_follower_returns_to_an_old_restore_id.py`, and `StartUp.ARebootedFollowerNeverHasARestoreIdTwiceThoughItsVolumeGoesBack`.
