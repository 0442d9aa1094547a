# Commits that wait for room are throttled

**Found by** the developer, with the fresh group seed 530001069 at 61a13cab.

**How it showed.** Four standbys of five had full disks, and two of those were behind. A commit got no answer within 20 s.

**Cause.** The commits that waited for room were a standing queue, so the primary took them for a saturating load, and allowed a part of their rate. That was a few bytes a second. The trace shows no rehearsal from then on; that the
entries which marked two seats away had used up the allowance is inferred.

**Fix.** Nothing is throttled while commits are refused for want of room. With that rule on 61a13cab, the seed passes.

**Test.** `Throttle.HoldsNoCommitsThatQueueOnlyForRoom`. The seed takes another course on later code.

Seeds 530000312 and 530001252 were the simulated operator's mistake. It looked for "has no seat" in each status, and so passed over the primary, which said that of the other.
The member that it asked instead refused "without" its own name, and now says that it has no seat.
