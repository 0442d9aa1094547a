# A group's log

## The problem

A region stopped with its primary's machine. An operator needed nine steps, 40 to 450 acknowledged commits were lost with
the disk in trials, and resends applied twice. The aim: no loss with any minority of members, and commits again within 1.5 s.

## What a standby is

Only the last row was built. The others are reasoning, with costs measured elsewhere.

| Design | Why not |
|---|---|
| The plan: a follower by page deltas that also keeps the log's tail. Taking over is crash recovery. | It needs a second way to keep the commit IDs, and closes one engine and opens another in the 1.5 s, with a cold cache and 245 MB of IDs to load. See below. |
| The primary commits to its tip as now, and waits for a majority before it shows or checkpoints. | A deposed primary's tip may hold commits that were lost, so it must reopen its store while clients hold snapshots of it. The checkpointer must know of the group. |
| Replicate the requests, and let each member decide them. | A damaged page, a smaller cache or a shorter window of IDs would make members decide differently. |
| **The primary rehearses, a majority syncs the result, and then every store applies it.** | Chosen. No store ever holds what can be lost, so a change of role is a flag. The price: a commit with a condition or a delete is edited twice on the primary, and each record is written twice. |

The plan's cost was measured later, at 62e5c7d, as the start of a member that had lost power under 15,000 commits a second with IDs. From its launch until its store was open took 1.3 to 2.7 s in 60 starts,
1.9 s at the median, with only 100 MB of data. A takeover by crash recovery would do much the same work after the 0.88 s that an election takes, and miss the aim of 1.5 s. A standby that replays has nothing to open.

We had also expected replay to be cheaper than following, 0.06 cores against 0.17 to 0.43. That no longer holds. In the same run a standby took 0.44 to 0.52 cores, with its syncs and a message for
every few commits, and a follower 0.09. But a standby of the plan would pay for those syncs and messages too. One that is far behind does catch up by a page delta.

Members hold the key already, so it costs no trust that they replay. Followers still get only pages.

The plan also had the winner of a term fetch the longest log. Voting only for a complete log needs no fetch.

## Speed

`redis-benchmark -t set -d 100`, medians of five alternating runs, all processes on one disk of a 32-core machine with a load
average of 60. Runs differ by a factor of two, so only the first column tells the designs apart. With 256 clients the
benchmark's one thread was the limit.

| | 1 client, p50 | 16 clients, commits/s | 256 clients, commits/s |
|---|---:|---:|---:|
| A single primary | 0.30 ms | 9,300 | 24,100 |
| One batch at a time, and the store synced before the answer (c4fbc91) | 1.87 ms | 4,300 | 21,300 |
| Three batches, and no second sync (a0827a3) | 1.23 ms | 4,800 | 20,000 |

The two changes were not measured apart. What is left at one client is probably the dozen hand-overs between threads: the
group's logic shares the fleet's loop, and that hands each message to the network's thread.

## Filling a real round trip

On separate machines the group took 0.60 of a single primary's rate from 256 clients. Only three batches could be in flight, and only 8 KiB
ahead of a commit with a condition or a delete, because its dry run made every edit of the batches ahead. With `freight` that is 2 ms of load, so a
commit waited for the round trip of the batch before, and then for its own.

Now a dry run makes only the edits of keys that its batch reads (`ReadSet`), and a batch was what arrived during one sync, until the next section. The machines are those of
[the figures of 0.3.0](figures-of-0.3.0.md#a-group). Rows within a block took turns, and blocks cannot be compared.

| `commits`, 256 clients | Commits a second | `live`, p99 in ms |
|---|---:|---:|
| A single primary | 41,100, 40,200, 46,300 | 7.6, 7.5, 7.7 |
| Three batches and 8 KiB (88c2259) | 25,900, 22,800, 27,700 | 12.1, 10.7, 13.6 |
| **One batch for each sync, up to 64 (c6d31bb)** | 31,400, 30,600, 31,300 | 13.8, 10.4, 10.9 |
| The same, with Cubic in place of BBR | 29,000, 27,600, 33,000 | 11.3, 11.0, 11.5 |
| | | |
| 55b1684 | 31,400, 29,900, 27,600 | 10.3, 11.8, 13.0 |
| Each message over 1,400 bytes through `zstd -1` | 27,900, 28,000, 30,200 | 12.6, 9.7, 11.3 |
| | | |
| A single primary, median of five | 43,700 | |
| One, two and four batches for each sync | 30,100, 28,400, 31,400 | |

The change gains 22% of rate, and nothing that shows at 15,000 commits a second. Its two halves cannot run apart. The losers were edits of a
few lines, and were not committed. Keeping the rehearsed tree from batch to batch was not built: its pages would need a lifetime of their own.

A profile of the primary is flat. No thread of its own passes 31% of a core, the tunnel takes 66%, and the largest item is the switch between threads.

## Measuring on machines that drift

From runs that took turns we had concluded that more batches gain nothing, and that only a few percent were left. Both were wrong. The same command varies by a fifth from one minute
to the next, which hides any gain of that size. So a trial build changed its behaviour every 500 ms by the time of day, on all members at once, and the primary
counted commits and timed their stages for each of eight variants over 32 s. Each gets only 4 s, so 5% is still noise. Those switches were a few lines each, and were not committed.

Where a commit's 9.8 ms went with 256 clients, at f131b92:

| Stage | ms |
|---|---:|
| To and from the client, mostly in queues of the tunnel | 3.6 |
| Waiting for the primary's sync of the batch before | 0.9 |
| The dry run, and its hand-over | 0.2 |
| To a standby and back | 2.5 |
| The standby's sync, with its wait for the one before | 1.3 |
| Applying and showing | 0.7 |
| Not accounted for: large batches take longer in each stage than the mean one | 0.6 |

| A batch leaves | Commits in it | Commits a second | Mean in the primary at 15,000 a second, ms |
|---|---:|---:|---:|
| When the primary's sync ends (f131b92) | 53 | 28,200 | 3.44 |
| Then, or at 32 commits | 32 | 30,400 | 3.45 |
| Then, or at 16 | 24 | 31,500 | 3.43 |
| Then, or at 8 | 19 | 32,200 | 3.35 |
| **At once (73fa0a6)** | 13 | 32,900 | 3.24 |

That gains 17%, and removes code. Each member gathers entries for its own sync anyway. Small batches also make smaller bursts of replies, behind which everything else queues.
With it, in two more runs:

| Variant | Commits a second | |
|---|---:|---:|
| As it is | 25,400 | 28,800 |
| Messages through `zstd -1`, to 0.38 of their size | 26,400 | 27,500 |
| Through `zstd --fast=5`, to 0.55 | 27,000 | 27,600 |
| Standbys apply only every 25 ms | 26,800 | 28,400 |
| The primary puts off its own sync by 1 ms | 27,300 | 29,000 |
| At least 6 commits in a batch while 4 are under way | 26,500 | 28,700 |
| The store's writer spins between tasks | 27,900 | 28,600 |

None is clear of the noise. The roofline is a single primary's 5.5 ms for a commit plus one round trip between members, 2.4 ms under this load, which is 0.70 of its rate.
On top of that a member waits for half a sync on average, and syncs a mark. Two syncs under way at once would save at most 0.5 ms, and were not built.

At 62e5c7d a single primary had become faster, 51,000 to 56,000 commits a second, and the group's 29,000 to 32,000 were 0.56 to 0.62 of that. So the aim of 0.7 is missed, and the roofline is now 0.67.

Small batches had a price that only the simulator showed, in 5 seeds of 4,000. A member that counts alone commits at the speed of its own disk, and could now make entries faster than the window
to a joiner passed them, for ever. A primary now keeps at most half a window under way (4f47bc5). One seed in the next 1,500 had a window of one entry, where that is not enough, so a full window now counts
as a standing queue for the throttle (9e70d58). With the default sizes neither changes anything.

## A slow or dead standby

The aim was that it does not raise the p99. With two standbys a commit takes the quicker of two round trips and syncs, and with one it takes that one's tail. Nothing in the primary waits
for the other. We know no way to make the two equal but to make the healthy case worse.

We suspected BBR, which all but stops for 200 ms in every 10 s, and runs in turns seemed to agree: 15.8, 13.2 and 14.0 ms against Cubic's 13.2, 11.8 and 12.3. So members' links got Cubic while they lost
nothing (ab81249). Two groups on the same machines at the same time, each with a dead standby and 7,500 commits a second for 60 s, then had a p99 of 19.3 ms under BBR and 18.6 ms under Cubic. It was taken out again (ab69848).

## Followers after a takeover

Behind a frozen primary the slowest follower took 1.45 to 1.76 s more than the commits, against an aim of 2. It noticed the silence after 1.5 s, and
then dialled the silent address first. Starting with the next (8d44589) made it 1.0 to 1.4 s.

## Why `--sync-followers` stays

A group needs etcd, three machines close together, and the primary's key on each. The option needs one follower, at any distance, that holds only a
token. It is also in 0.1.0. And promotion remains the way out when a whole site is lost.

## Checked histories

| Run | Commits | Faults | Longest wait | Result |
|---|---:|---|---:|---|
| Separate machines, 20 followers, 0b5cc76 | 4.5 million | 32 in 165 s: power loss of one member and of all, pauses, partitions, most of them one-way | 5.4 s | Passed |
| The same | 4.7 million | Three rounds of: a wipe, a removal and a new disk, an old copy, clocks moved by up to 3,000 days, etcd down, etcd from a backup | 1.1 s | Passed |
| One machine, five members, c6d31bb, at most 5,000 a second | 1.3 million | Every scenario that needs no root, for 300 s | 3.0 s | Passed |
| One machine, three members, a60e0c0 | 2.0 million | Those and power losses, for 400 s | 2.9 s | Passed |

At 9e70d58 the simulator passed 34,300 seeds of `group`, and still found each planted bug. At 62e5c7d one of 18,000 failed, as the last section tells.

## Runs of other commits

`takeover` on separate machines at 15,000 commits a second. No answer was wrong. The hours are from before a hung disk could depose a primary within a second.

| Run | Takeovers without a cause | Commit p99, longest | Commit |
|---|---:|---:|---|
| An hour without faults, 20 followers | 0 | 28 ms, 127 ms | c68b2f9 |
| An hour in which a standby lost 10% of its packets for 2 minutes and 50% for 2 more, and the other was restarted and wiped | 0 | 29 ms, 124 ms | 0b5cc76 |
| 150 s in which the primary lost 5% of its packets, and delayed them by 10 to 30 ms | 0 | The driver's one connection got only 4,400 commits a second | 55b1684 |
| 500 s with 20 followers, and the simulator busy on three of every member's four cores. A standby lost 10% of its packets for 90 s and 50% for 90 more, and then took a copy. | 0 | 49 ms, 153 ms | 9e70d58 |

With the new rule, the longest run without faults is 30 minutes at 1142cbe, on one machine whose disk and cores the test suite shared. It had no takeover in 27 million commits, with a p99 of 11 ms
and 305 ms at worst. Each member wrote 43 MB/s there, and I did not separate the mark's share of that.

Under that load, by 55b1684, a standby that had been down for a minute was in step 13 s after its start, and an empty one after 14 s. Each was sent 15 minutes of commit IDs.

Five members on five machines, with 6 followers, at 9e70d58. Each fault struck the primary and one standby together. Over 5.6 million commits no answer was wrong, and all 11 nodes ended with one root.

| Both | Pause in commits, s | The slowest follower after that, s |
|---|---:|---:|
| Are cut off from the other three | 1.00, 0.92 | 0.87, 0.91 |
| Lose power | 0.90, 0.93 | 0.14, 0.25 |
| Lose power and their directories | 0.90 | 0.24 |

## Wrong guesses

- **That a candidate may go on counting votes once its term has a primary.** `spin` found two primaries in one term within a
  second: etcd comes back from a backup and gives the term twice, the winner's entries change the loser's config, and the new
  member has not voted. The code had the same hole when the primary had no majority. A hundred seeds of the simulator had missed it.
- **That one link to each standby is enough.** A 12 MiB commit at 3 MB/s kept the heartbeats waiting, and the primary lost its lease.
- **That the loop may copy an entry.** The simulator charges nothing for that. On the busy machine the first commit of 64 MB deposed the
  primary. With workers doing the copies, ten in a row kept the term, and none of 1,486 reads was refused.
- **That members can share one epoch,** since their history never forks. It does if all machines are rolled back together, and
  followers could then not have told. Each term now opens one.
- **That two writes in a row are one.** The simulator cut the power between a founder's first config and its group's id.

## Left open

- Reads on the primary rest on a lease. A round to a majority for each read would need no clock, but `Node::view` cannot wait.
- [A member's mark](a-members-mark.md) and [a primary's bad disk](a-primarys-bad-disk.md) have entries of their own.
- [A member that is behind](a-member-that-is-behind.md) has more. With a fixed amount of entries kept for a copy, one seed in 3,000 never
  caught up; the amount now doubles twice. Keeping the IDs across a delta would make each further round cheaper.

## A standby that counted and got nothing

The test of five members under faults failed in about one run of ten, on a busy machine: after a partition one standby stayed at its version, while it
answered every heartbeat. I first suspected a dead connection that the other direction kept from being replaced. The status of a stuck group showed both
directions alive and no entries sent. A request to resend, held up on an old connection, had arrived after a later answer. It moved the next entry
below what was already synced, the bytes between the two wrapped round, and the window looked full for good. The simulator never let an answer overtake
another in that way, and a test now does. It is a loss of a member, not of a commit.

## A majority that waited for a copy

Seed 55016229 at 62e5c7d ended with no primary, though four of five members were up. Two standbys were beyond the reach of the log, and had just been given the pages of version 725 when the
primary changed. The new one's store had gone back to 723 in a power loss. They refused a copy of an older version, and it could apply nothing until they had taken its first entry. No commit was lost, but nothing would
have ended the wait. Three members can do the same, as a test now shows.

Such a standby now moves its log up to the offered version, which its own store covers, and so takes entries and counts. It cannot take over until a later copy has brought the commit IDs (da0832a). Letting it go back to the older pages
would also have worked, but it may have shown the newer ones.
