# A fence that has ended still hides a member's sealed version

- **Found by:** `FaultTable.ACloneIsOnTheOtherSideOfASplit`, once its clones could be empty.
- **Showed:** A follower fenced a pair's replaced primary, which then caught up as a standby. When the other lost its disk, that one never got its copy, so commits never resumed.
- **Cause:** `Replica::newest` went by the last refusal, which stays when a node serves again.
- **Fix:** A refusal counts only while the node does not serve.
- **Test:** `Seats.AReplacedPrimaryThatAFollowerFencedIsSoundOnceItHasCaughtUp`.
