# A slow source lost its follower every 4 s

- **Found by:** an earlier developer, whose fix was lost with its machine.
- **Showed:** A follower came back after 8 s to a primary with slow reads. It dropped the link every 4 s with "it has newer versions and sends none", and stayed behind.
- **Cause:** A feed sent `Waiting` only while it waited for a body. It sent nothing while it weighed kept steps against a delta, fetched steps from their file, or waited for a step to be encoded. A weighing ends with its link, so each new link began it again.
- **Fix:** Once any of those has lasted a second plus the follower's pace, the feed sends `Waiting`. It stops when the store has read no page for 10 s, so a source whose disk hangs is still left.
- **Not chosen:** `Waiting` from the first moment, which a ship would pay for at each commit. A fixed limit on the work, since a weighing took over 120 s with reads of 60 ms.
- **Cost:** A hung source is left after about 14 s in place of 4. If only one read hangs while others go on, a follower stays with a primary, as it already did while waiting for a body. It leaves such a relay after 12 s without data.
- **Test:** `tests/faults/transfers/slow_source_loses_its_follower.py`, which tries a hung disk too.
