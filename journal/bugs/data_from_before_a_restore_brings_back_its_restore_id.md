# Data from before a restore brings back its restore id

- **Found by** `simulate cluster --seed 482003128`, before 0.4.0.
- **How it showed.** A primary was restored without `--force`. Then both its headers rotted, and its spare was from before the restore. It mended itself from a follower and lost nothing,
  but served under its former restore id, against P3. Putting back the data from before the restore did the same.
- **Cause.** A primary took its restore id from its data alone. That sufficed while every restore jumped, since no mending crosses a jump.
- **Fix.** A primary that begins to serve takes its witness's restore id, if that is higher.
- **Test.** `Mend.DataFromBeforeARestoreDoesNotBringBackTheRestoreId`.
