# An acknowledged commit was missing from the primary's log

- **Found by:** listing the promises.
- **Showed:** The first promise puts every acknowledged commit in the primary's synced log, and a group committed "with or without the primary".
- **Cause:** A choice, to hide the primary's late syncs.
- **Fix:** The primary's own sync is needed too. [The cost](../who-can-write.md#the-primarys-own-sync) is a pause when that is late.
- **Test:** `Group.APrimaryAcknowledgesNothingThatItHasNotSyncedItself`, and the model's `WITHOUT_THE_PRIMARY`.
