# A hole just before a skip is not mended

- **Found by** `simulate cluster --seed 480006077`, before 0.4.0.
- **How it showed.** The last log record of a primary's previous run was damaged. A follower had that commit, but none of the next run. The primary took it, and still stayed
  `fenced`. A restore would have lost the later commits, though they were sound in the log.
- **Cause.** The next record was the skip that begins each run. It names only the version that it leads to, so the primary waited for a follower that had that one.
- **Fix.** A lineage beyond the hole shows that only skipped versions lie between, and the primary then moves on by itself.
- **Test.** `Mend.AHoleJustBeforeASkipNeedsOnlyTheVersionBeforeThat`.
