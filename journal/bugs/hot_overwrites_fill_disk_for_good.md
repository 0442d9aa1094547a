# Overwrites of a few keys filled a roomy disk for good

- **Found by** a check of full disks.
- **How it showed.** With 105 MB of data and 100 MB free, the log took the last block in 10 s. Every commit was then refused, after a restart too.
- **Cause.** The log was counted only against a fixed 128 MiB.
- **Fix.** The log's allowance and its files shrink with the disk's room. See [one room](../one-room.md).
- **Test.** `tests/faults/full-disks/hot_overwrites_fill_disk_for_good.py`, and `FullDisk.TheDocumentedMarginRefusesNoOverwrite`.
