# A follower's log filled its disk for good

- **Found by** a check of full disks.
- **How it showed.** A follower with 60 MB free stayed `no_space` behind 53 MB of log, even after the primary deleted everything.
- **Cause.** The same fixed limit as on a primary.
- **Fix.** The store's allowance for the log holds in every role. See [one room](../one-room.md).
- **Test.** `tests/faults/full-disks/follower_log_fills_disk_for_good.py`.
