# A short standby's restart held up the group's commits

- **Found by** a check of the commit IDs, in the fix that lets members fill up each other's.
- **How it showed.** The primary took no commit for 1.1 to 1.5 s with 4 million IDs, and for 4.5 s with a full window, on a loaded machine. Its memory rose by 250 MB.
- **Cause.** It copied the whole window in one step, under the store's write lock.
- **Fix.** It reads 1 MiB of slots at a time, between commits, and keeps 4 bytes for each slot meanwhile.
- **Test.** `IdCursor.GivesEveryIdThatTheWindowHadAndHasNotDroppedSince`. That check's script asserts a time, so it is not among the tests.
