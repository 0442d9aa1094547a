# A member that was rolled back

[A vote belongs to a process](a-vote-belongs-to-a-process.md) has replaced this design, with the first option below.

A snapshot of a member's volumes from time t, and a power loss at t, leave the same bytes. A clone that starts while the original
is down is the same case. So only somebody else can tell, and with the third member down that is etcd.

| Option | Verdict |
|---|---|
| No vote after any restart, until a primary has fed it or all members join the election | Closes it. But two members of three could never go on after a power loss, and the group promises that they do. |
| A counter of starts in etcd | Misses a snapshot of the run that has just ended, which is the usual one. |
| Write every commit to etcd before its answer | Closes it. But commits must go on while etcd is down, and 40 groups would make 600,000 writes a second. |
| Write the committed entry every 2 s | The first plan. etcd keeps each value of a key unless it is set to compact, and stops at 2 GB. At about 500 bytes, 40 groups fill that in under 3 days, and then none can take over. |
| Write it only while it matters, and ever less often | Chosen. |
| As that, but hold each answer until all members or etcd have the entry | Would close the first 150 ms of an outage. Every commit would wait for the slowest member. |

While all members have an entry, one rollback leaves it on a member of every majority. So the record is written:

- while a member has lacked a committed entry for 75 to 150 ms. The nth write in a row is followed by a pause of n × 125 ms, up to a minute: 4 s after
  a minute's outage, 12 s after ten. A group then adds at most 0.7 MB a day to etcd;
- after each config, since an old config may have other majorities;
- with each claim, and once in each term, by which a member learns of a term that it has forgotten;
- by a primary that has lost its majority, and by a standby that has heard none for 1.5 s. Nothing more is committed then, so one write covers all.

The last rule does the most. Rolling a machine back means stopping it, and the member that is left records every commit within 2 s.
A standby [learnt of a commit only after the client had](bugs/rolled_back_member_loses_the_last_commits.md), so while a member is away the primary now tells it first.

## What cannot be told

Members A and B acknowledge a commit that C lacks, and etcd has not heard of it. Then A stops and B is rolled back. In another history
that commit was never sent, A stops and B loses power. B, C and etcd hold the same bytes in both, and in the second they must go on.

That takes an etcd that is down or put back, or two members stopping within 2 s of each other. In the latter case C and the snapshot may lack only what was committed since
the last write. `tests/faults/group/rolled_back_member_while_etcd_is_down.py` shows the former, and is expected to fail.
