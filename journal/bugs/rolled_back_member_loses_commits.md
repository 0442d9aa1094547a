# A member on a snapshot of its volume lost commits

- **Found by** reading the manual's limits.
- **How it showed.** With one member behind and one down, the rolled-back third made a majority. The group went on from version 2, after 174 had been acknowledged.
- **Cause.** Its files and marks were all old together, so it voted with an old log.
- **Fix.** At first [etcd recorded commits](../a-member-that-was-rolled-back.md). Now a restarted member counts only in a full house. [A vote belongs to a process](../a-vote-belongs-to-a-process.md).
- **Test.** `tests/faults/group/rolled_back_member_loses_commits.py`, and the simulator's `RolledBack` tests.
