# Stale read after a stopped clock

- **Found by:** the group's design, which listed it as a limit.
- **Showed:** A deposed primary whose clock had stood still answered stale reads for up to 600 ms, also after `ROLE` had said `master`.
- **Cause:** Reads rested on a lease.
- **Fix:** After `ROLE`, a read waits until a majority has answered a later message. Stamps now grow even while the clock stands still, so they name that message.
  The other half of the report has no fix: a follower whose clocks all stood still, and that has had no message, cannot know its lag.
- **Test:** `Quorum.APrimaryWhoseClockStoodStillIsNotConfirmed`, and `test_after_role_a_read_rests_on_a_majority_and_not_on_the_lease`.
