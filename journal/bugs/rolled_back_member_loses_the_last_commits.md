# A rolled-back member lost the primary's last commits

- **Found by** the tester of the core, in the fix of K7.
- **How it showed.** One member was down, the primary was killed under load, and the standby was rolled back 5 s later. 20 of 20 acknowledged commits were lost.
- **Cause.** The standby told etcd what it knew to be committed, and it learnt that only after the client had been answered.
- **Fix.** While a member is silent or behind, the primary answers only once a majority knows of the commit. That costs a round trip and no sync.
  Recording the standby's whole log would cost nothing, but its last entries may be on no other disk, and the loss of that one member would then stop the group.
- **Test.** `tests/faults/group/rolled_back_member_loses_the_last_commits.py`, and `RolledBack.AStandbyRecordsTheCommitThatThePrimaryAcknowledgedLast`.
