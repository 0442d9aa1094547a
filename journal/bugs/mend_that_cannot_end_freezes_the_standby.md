# A mend that cannot end freezes the standby

- **Found by:** the tester of [the fix that keeps a mend through a silence](members_mend_starts_again.md), which caused it. No release had it.
- **Shows:** A standby has one damaged value of 4 MB. Its link carries 4 Mbit/s, and stalls for 2 s in every 8. Its version stood still for the whole run of over a minute, though it synced every commit. Before that fix it stood for 5 s at most.
- **Cause:** A stall drops the connection, and a piece is lost whole with it. No entry is applied during a mend, and the silence had been the only way out of one.
- **Fix:** A silence or a change of primary ends the mend as it used to, if no pages have come for 10 s or 64 MiB of entries wait. On a steady link nothing changes, so a slow piece may take as long as it needs.
  The second limit keeps such a standby from becoming too full to take entries, which would stop a pair's commits. That danger was read in the code. The tester could not show it, and no test covers that limit.
- **Cost:** On such a link the standby's version stands for 10 s and then until the next stall, at each try of the mend. A silence of 10 s loses the copy, which is part of `mend-starts-over`.
- **Later:** A standby now [mends a page at a time](members_mend_starts_again.md), and any silence ends a refill that only mends.
- **Left as it was:** A value that takes longer than the link ever stays up is not mended until the link improves.
- **Test:** `tests/faults/members/mend_that_cannot_end_freezes_the_standby.py`.
