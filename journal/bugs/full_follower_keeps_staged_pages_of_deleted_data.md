# A full follower kept the staged pages of deleted data

- **Found by:** a check of operations.
- **How it showed:** with an idle primary it stayed `no_space` for good, though the newest version fitted its disk twice.
- **Cause:** each version got one try, which freed only a few staged pages. The body needed more room before it reached the range that superseded the rest.
- **Fix:** a try that earlier bodies' pages have stopped is repeated, and frees twice as many. It follows after 1 s only if the last used its room, or a program that takes all free room would cost a ship its whole transfer in seconds.
- **Wrong guess:** that a body which has passed those pages is rid of them. Freeing them needs a save, and so room: 4 runs of 6 still stuck. With that counted too, 16 of 16 passed.
- **Not built:** dropping a part that has more pages than the target. It misses a small part on a large base.
- **Test:** `tests/faults/full-disks/full_follower_keeps_staged_pages_of_deleted_data.py`, and `FullDisk.RepeatsATryThatEarlierPartsHaveStopped`.
