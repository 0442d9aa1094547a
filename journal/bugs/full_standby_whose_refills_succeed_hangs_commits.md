# A full standby whose refills succeed hangs commits

- **Found by** `simulate group --seed 470012101`, before 0.4.0.
- **How it showed.** One standby could not sync, and the other had no room for its next entry. A commit was neither acknowledged nor refused, for as long as that lasted.
- **Cause.** There were two. The primary still wanted room for an entry that the standby's refill had passed, so it sent nothing after that either. And each refill that
  succeeded ended the standby's report of a full disk, even one that brought nothing. So the primary never found it unable for long enough to refuse commits.
- **Fix.** An entry that the standby has applied needs no room. A standby reports a full disk until the primary stops withholding. With only the first, the seed still fails.
- **Tests.** `Quorum.AStandbyNeedsNoRoomForAnEntryThatItsRefillHasPassed` for the first, and the seed in `Seeds.ThatOnceFailed` for the second. No scenario that I wrote
  showed the second: a refill that brings nothing mostly fails on a full disk, which was reported rightly.
