# A cold follower: when steps go blind, and what a restart reads

[blind-steps.md](blind-steps.md) has the store's side: what a leaf patch is, and how a pending leaf is held and saved. This entry has the link, the policy and the start.

## The problem

After a crash a follower in the field case served in 4 s and was in step after 37 to 47, or 190 at 120 GB. After a long body, the commits made meanwhile took 10 to 18 s more.
Both times its cache lacks the 12,600 different leaves that change each second, and its disk does 3,000 reads.

## What travels

| Option | Mbit/s on `freight` | Verdict |
|---|---:|---|
| Ordinary steps | 1.6 | They stay, for a follower that is warm. |
| A hash for each leaf, inside each step | 5.6, by the prototype | Not built. The leaf's instructions would have to be stored as a new kind of record, or swept. |
| Hashes for a run of steps, read off the parents of its last tree | Under 5.6; not measured | My first design, and not built. Any relay could make them from its own tree, only distinct leaves would cost bytes, and the primary would sign only the steps. It needs the same new kind of record. |
| No hashes: trust signed instructions, and check the root later | 1.6 | Not built. A fault of the builder would be served. |
| **A hash and a byte patch for each leaf, beside the step** | **8 to 9.5** | Chosen. The store already has such records, so no format changed and nothing needs a sweep. |

A step of 1,900 leaves has 97 to 120 kB of patches. The follower applies it in 12 to 20 ms, against 45 for an ordinary step whose leaves are cached. So a backlog goes at the link's speed,
which on a ship's link is about five seconds of commits a second. That is also the price: a tail of 20 s is 22 MB and over 4 s, where the ordinary steps are 4 MB.

Only the primary can make patches, since nothing but reading a leaf proves one. Two consequences were not obvious.

- **A run is blind throughout or not at all.** Steps are composed, and only the last root is checked. An unsigned step could spoil a leaf, and a signed patch on top would give it the right hash again.
- **The primary makes patches before anyone is cold,** since a follower that crashes needs those from before its return. It does so while any follower whose data outgrows its cache has reported in the last 20 s.

| How a relay gets them | Verdict |
|---|---|
| Always, if a follower below may need them | Not built. Every relay's link would carry six times the bytes all day. |
| From the moment that a follower below asks | Not built. It misses the seconds of a restart, which then take a minute. |
| **It names the first version that it lacks, in each Ack** | Chosen. Its follower's steps wait up to 1 s for them. |

## When

I did not want a rule that counts misses, since the bearable number depends on the disk. Both ends go by outcomes.

- The follower is blind while it warms up, after a body, and while it gains on a backlog. Then it takes ordinary steps **with the patches still arriving,** one at a time. If a step waits 0.5 s it uses them again, and after 10 s without that it stops asking.
  Without the patches at hand, a failed trial would leave seconds of ordinary steps queued.
- The source stops after 4 s in which late steps have not gained a second. I first meant to compare bytes with the link's measured speed. That is known only while data queues, and is a tenth of the truth during TCP's start, which is just when a follower has restarted.
- A backlog of up to 20 s always goes as blind steps, and a longer one unless it has 12 times a delta's pages. That is reckoned from 8 µs of link for a step's page, and twice 50 µs for a cold delta's. It was not tuned.
  The 20 s came after a run in which a restarted follower was given a delta for five seconds of commits, and took 22 s to stage it. I took the cause to be the estimate of its pages, from 256 paths, and did not prove that.

## The start

The log holds each step's patches, which a warm follower makes itself, so a replay needs only the pages above the leaves. A parent is a chain of up to nine records, and its patches lay among the leaves'.
In a store with a cache of records they now share segments with the parents' whole records. Doing that everywhere cost a long reader a little more room than its test allows. Once a replay has read 256 pages, the newest parents are read in the order of the file, a link of every chain at a time, for at most 2 s.
I did not measure either change alone.

### The first checkpoint

I thought that getting in step was the whole job. At 12,000 MB the follower was in step after 5.1 s, and 20 s later lagged by 5.5 s: its first checkpoint had not ended. That must read the stored patch of each pending leaf,
which an ordinary step would have had in the cache. The runs below are at 4,000 MB with a disk of 42 MB/s, which is harsher than the field case, for memory and for bytes.

| Change, each added to those above | The longest lag in 35 s after it was in step |
|---|---|
| None (4f66d573), with 2,000 operations a second | It never got in step. It had also fallen behind before the kill. |
| A checkpoint first reads those patches in the order of the file. The warm-up rests while a step waits for room. | 4.4 s. One step took about 4 s. I had hinted at 4,096 scattered records at once, and any other read queues behind them. |
| Batches of 64 operations' worth, whatever the number of records (e7e94657) | 4.0 s, now at the ends of checkpoints, when 42 MB of unsaved pages are full |
| The warm-up reads the leaves' patches before their whole records (8421d4be) | Not run so. At 5,000 MB and 125 MB/s: 0.8 and 0.9 s. |

## Results

`bench field` with little ageing, single runs, none in turns. The new one at 12,000 MB was on a quiet machine. The others had four cores for both nodes and the driver, on a machine with a load average of 35 to 70.
Only the run with 60 MB/s went on to the final check of its answers, and none was wrong.

| After a kill, and a power loss | Commit | Serves, s | In step, s |
|---|---|---:|---:|
| 3,000 MB, without blind steps | e55d0e28 | 1.3, 1.3 | 8.1, 19.4 |
| 12,000 MB, without them, in earlier runs | bd0e122 | 4 to 6 | 37 to 47 |
| 3,000 MB, 60 MB/s | Before 4f66d573 | 1.1, 1.2 | 2.3, 3.3 |
| 4,000 MB, 42 MB/s | About e7e94657 | 2.2, 2.5 | 3.9, and over 45 after the delta above |
| 5,000 MB | 8421d4be | 1.0, 1.2 | 2.2, 2.6 |
| 12,000 MB | 4f66d573 | 3.4, 4.3 | 5.1; the run ended before the second |

| Back after a shift | Commit | The body is staged after, s | In step after, s | MB: the body, and all |
|---|---|---:|---:|---:|
| 3,000 MB, without blind steps | e55d0e28 | 7.4 | 9.4 | 25.9, 27.4 |
| 3,000 MB | 8421d4be | 7.4 | 9.2 | 25.9, 34.4 |
| 3,000 MB, 60 MB/s | Before 4f66d573 | 7.6 | 13.6 | 25.9, 41.6 |
| 5,000 MB, beside simulations on the same cores | 8421d4be | 23.3 | 47.9 | 42.8, 89.5 |

In that last run a blind step took 30 to 100 ms, and three times a step could not be composed, probably as too large for the log.
**At 3,000 MB the tail gains nothing, and costs 7 MB.** A second delta did as well there, since the disk reads its leaves in a second.

At 120,000 MB (8b08ce7c, one run of `returns`) the follower was in step after 305 s, against 431 in 0.3.0. The body took 197 s to arrive and 30 s more to stage. The tail was then 2,500 blind steps and 330 MB,
and took 77 s at 5.9 MB/s. So it goes at the link's speed, but the link is now what it costs.

| To shorten that | Reckoned gain | Why it is not built |
|---|---|---|
| Send the tail while the body is staged. Only 8 MiB may wait, since steps wait in memory. | 25 s | They would have to go to the inbox file. A larger window would lie outside the cache, for which that follower has 128 MiB. |
| A second delta for a tail of minutes, and blind steps only after it | Perhaps 20 s, and most of the bytes | It is the factor of 12 above, which needs runs at that size. |

## Open

- **No return was run at 12,000 MB, and I ran no restart above that size.** At 200 GB the hot parents may not be read in 2 s, and each new cold one is a read.
- After that return at 120,000 MB the follower stayed blind, with its disk at 2,700 reads a second. Blind steps do not fill the cache; only the trials do.
- In two of the three smaller returns, the applier and a reader both stood for about 2 s as the first checkpoint after the body ended. It did not recur while I sampled the threads' stacks. I suspect the holes that are punched then.
- In a run of blind steps, leaves count as whole pages against the log's limit, though they take a twentieth of that. [A single step's no longer do](scattered-changes.md).
- Steps that were sent before a follower turned cold stay ordinary. Old steps that a source has moved to files get patches only if the usual rule prefers them to a delta.
