# A group's log

## The problem

A region stopped with its primary's machine. An operator needed nine steps, 40 to 450 acknowledged commits were lost with
the disk in trials, and resends applied twice. The aim: no loss with any minority of members, and commits again within 1.5 s.

## What a standby is

Only the last row was built. The others are reasoning, with costs measured elsewhere.

| Design | Why not |
|---|---|
| The plan: a follower by page deltas that also keeps the log's tail. Taking over is crash recovery. | It needs a second way to keep the commit IDs, and closes one engine and opens another in the 1.5 s, with a cold cache and 245 MB of IDs to load. Following costs 0.17 to 0.43 cores, and replay 0.06. |
| The primary commits to its tip as now, and waits for a majority before it shows or checkpoints. | A deposed primary's tip may hold commits that were lost, so it must reopen its store while clients hold snapshots of it. The checkpointer must know of the group. |
| Replicate the requests, and let each member decide them. | A damaged page, a smaller cache or a shorter window of IDs would make members decide differently. |
| **The primary rehearses, a majority syncs the result, and then every store applies it.** | Chosen. No store ever holds what can be lost, so a change of role is a flag. The price: a commit with a condition or a delete is edited twice on the primary, and each record is written twice. |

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
- A copy sends the whole window of IDs, and one piece at a time. It has not been tried beyond the sizes of the tests.
  With a fixed amount of entries kept for it, one seed in 3,000 never caught up; the amount now doubles twice. Keeping the IDs across a
  delta would make each further round cheaper.
