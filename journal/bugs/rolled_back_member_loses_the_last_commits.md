# A rolled-back member lost the primary's last commits

- **Found by** a check of the core, in the fix for [a rolled-back member](rolled_back_member_loses_commits.md).
- **How it showed.** One member was down, the primary was killed under load, and the standby was rolled back 5 s later. 20 of 20 acknowledged commits were lost.
- **Cause.** The standby told etcd what it knew to be committed, and it learnt that only after the client had been answered.
- **Fix.** At first the primary told a majority of each commit before the client, at one more round trip. Now a restarted member counts only in a full house. [A vote belongs to a process](../a-vote-belongs-to-a-process.md).
- **Test.** `tests/faults/group/rolled_back_member_loses_the_last_commits.py`.
