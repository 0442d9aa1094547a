# A promotion hides a follower's rollback

- **Found by:** the list of promises, as contradiction Z5.
- **Showed:** A ship read version 3, was away during a planned promotion, and came back from a snapshot of its volume. It read version 2, and kept its restore id once in touch.
- **Cause:** Only the primary's notes catch such a rollback, and they stayed with the old primary.
- **Fix:** The list of followers already reaches every node, and has the version and restore id with which a follower went away. A primary that has no note of a follower vouches with those.
- **Not chosen:** Making them ordinary notes. The notes also decide who is a newcomer, who is second-hand and how much log is kept.
- **What is left:** The list moves only when a follower comes, goes or falls behind. For one that was in step at the promotion, and is rolled back before it first reports to the new primary, it has an early version. A new restore id for every follower that restarts across a promotion would cover that, and would be a false alarm for nearly all of them.
- **Test:** `tests/faults/old-disks/promotion_hides_a_rollback.py`, and for what is left `rollback_just_after_a_promotion.py`, which is expected to fail. Noting the survey's answers in the list would narrow that further, and was not tried.
