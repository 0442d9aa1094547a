# Member rolled back to a group of one deposes the pair

**Found by** the tester of pairs and groups.

**How it showed.** A pair's primary was snapshotted between removing one standby and adding the next. Rolled back to that, it led without 200 commits.

**Cause.** A config with one seat is a full house by itself, so any image of it leads.

**Fix.** No group has one seat. `group remove` refuses in a pair, so the newcomer is added first.

**Test.** `tests/faults/seats/member_rolled_back_to_a_group_of_one_deposes_the_pair.py`.
