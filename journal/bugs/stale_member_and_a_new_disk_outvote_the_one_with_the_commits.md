# Stale member and a new disk outvote the one with the commits

**Found by** the tester of the safety of groups.

**How it showed.** After a takeover among three, the member that was passed over and a replaced disk led without 200 commits that the third held.

**Cause.** An empty run took its namesake's seat, and completed the full house of a stale config.

**Fix.** A seat belongs to one directory. An emptied one has a new id and no vote, and gets the seat only once that is away, or from a primary that is alone.

**Test.** `tests/faults/seats/stale_member_and_a_new_disk_outvote_the_one_with_the_commits.py`. `FaultTable.OneIsEmptied` and `Seats.AReplacedMachineMakesNoFullHouseWithAnImage` cover the kind.
