# Removed member elects a rolled back primary

**Found by** the tester of the safety of groups.

**How it showed.** A pair's removed standby booted, and elected an ordinary snapshot of the primary, which lacked 200 commits.

**Cause.** The entry that ended the pair was on one disk alone, since the group of one that it made was its own quorum.

**Fix.** No group has one seat. The newcomer is added first, and the removed member has that entry, so it refuses the snapshot its vote.

**Test.** `tests/faults/seats/removed_member_elects_a_rolled_back_primary.py`.
