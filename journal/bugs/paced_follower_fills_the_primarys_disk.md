# A paced follower made the primary refuse commits

- **Found by** a check of full disks.
- **How it showed.** With `--pace 10s`, up to 200 of 1,600 commits got `NOSPACE`.
- **Cause.** A paced chain kept its head's snapshot for a whole pace, outside the budget for old versions.
- **Fix.** The head is a hold. When the budget ends it, the chain skips to the newest version and its followers cross the gap with a delta. See [one room](../one-room.md).
- **Test.** `tests/faults/full-disks/paced_follower_fills_the_primarys_disk.py`.
