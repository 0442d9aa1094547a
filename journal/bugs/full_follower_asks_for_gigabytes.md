# A full follower asked for 8 GB for a database of 50 MB

- Found by: a check of disks. 0.3.0 does the same.
- Showed: its status said to free about 7,966 MiB. The same figure decides whether anything gives way to its transfer.
- Cause: the estimate divided the pages that an earlier body had staged by the progress of one that had just begun.
- Fix: it is at most the pages of the target's whole tree.
- Test: `tests/faults/full-disks/full_follower_asks_for_gigabytes.py`.
