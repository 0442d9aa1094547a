# A member stays unheard after a partition

- **Found by:** one failure in 121 timings of a simulated takeover.
- **Showed:** At 3 of 15 moments of healing, a pair had no quorum 2 s later.
- **Cause:** Any message from a member cancelled the redial to it, although the dial had gone into the partition and never opened.
- **Fix:** A dial that was made while the member was silent is repeated until it opens. Repeating every unopened dial would never let one finish that takes over 1.5 s.
- **Test:** `Takeover.IsNotNeededSoonAfterAPartitionEnds`.
