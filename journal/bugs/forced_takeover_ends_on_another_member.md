# A forced takeover ends on another member

- **Found by:** the history checker's `kill_group`, with five members. It then failed in 14 of 37 rounds at 1,500 commits a second, and in none of 126 after the fix.
- **Showed:** `takeover --force` on a member that two others were ahead of exited with 6, and one of those was the primary.
- **Cause:** The winner switched over to the chosen member. That one again waited 750 ms to hear everybody, as force does, and meanwhile passed the order on to the other, which it still took to hold more.
- **Fix:** An heir forgets who was ahead, and stands without force.
- **A wrong guess:** that a stall had ended the winner's one try at a switchover. A test showed that this could happen too, so the winner now tries until the order ends.
- **Test:** `Takeover.ByForceEndsOnTheChosenMemberThoughTwoOthersHoldMore` and `EndsOnTheChosenMemberThoughTheFirstSwitchoverFails`, in `tests/sim/takeover_test.cpp`.
