# A member is rolled back past commits that etcd never heard of

- **Found by** work on the group, as what the fix for [a rolled-back member](rolled_back_member_loses_commits.md) leaves.
- **How it showed.** As [with etcd up](rolled_back_member_loses_commits.md).
- **Cause.** No process that runs has any trace of the commits.
- **Fix.** It was thought impossible, since [two histories look alike](../a-member-that-was-rolled-back.md#what-cannot-be-told). The group now waits in both. [A vote belongs to a process](../a-vote-belongs-to-a-process.md).
- **Test.** `tests/faults/group/rolled_back_member_while_etcd_is_down.py`.
