# Checking histories from outside

**Problem.** Every read must be compared with the exact state of the version that it reports, at 15,000 commits a second,
across restores and promotions, when some commits never get a reply. The checker may not share code or assumptions with
the store, so it was written from the manuals.

## The design (30e6536)

| Question | Options | Choice |
|---|---|---|
| Commits of unknown outcome | Search over orders, as linearizability checkers do; or make the doubt small | Keys are split into lanes with one commit in flight each. A lost reply leaves two states for one lane, so nothing is searched. Races are probed apart, by a rival commit whose condition the one before it breaks. |
| Branches of history | A state for each branch; or one list of changes for each key | One list. Jumps never reuse a number, so a jump is just a change back to the value at the fork. |
| Where a branch forks | Parse what `promote` prints; or ask | A binary search with `WAITVERSION`. Every later read tests the answer. |
| Cutting links | Firewall rules; or a proxy | A proxy, which needs no privilege. Relays redirect followers, so it tells callers apart by their socket's owner. |

Only the chosen options were built. Four Python writers held 15,000 commits a second: 301,646 answered in 20 s. On
separate machines a record of 3.0 million commits, with 13.6 million values to compare, was checked in under a minute.

## What it found

| Finding | How it showed | Fix |
|---|---|---|
| With `--sync-followers 1`, a promotion lost 278 versions up to an acknowledged one. Their only holder had no `--fleet-listen`, so `--peers` could not reach it, and it was then sent a snapshot. | Once, in a mixed run of 48 scenarios. Three earlier synchronous runs with promotions had passed. | `promote` refuses if a peer feeds a follower that is further ahead (03a3161) |
| A relay that had moved to a new branch still sent its kept steps of the abandoned one. A follower on the common part served them, then needed a snapshot. | Within seconds, once a scenario demanded a delta of that follower (197c258) | e6fb67e |
| A thread pool waited on a deadline that another thread freed. | Two nodes within 5 s under AddressSanitizer; never without it | The deadline is copied |
| With the primary down, a relay attached itself to a relay that was behind it, which then could not follow it in turn and never caught up. Their followers changed source every 1.5 s. | In the first run of `relays_alone`. Until then, every scenario brought the primary back before it asked for progress. | 6d63b7c |
| `promote --peers`, killed after it had placed the key, could not be run again, and its error gave the wrong advice. | Once, when a kill at a random time came late enough | 8ffcf1e |
| A step ignored `--max-rate`: 148 kB came in 2.8 s under a cap of 10 kB/s. | Once in the first dozen or so runs of `tied_source` | 8bd0100 |

No run has shown a read that differed from its version, or a step backward without a new restore id.

## Power loss on one machine (0ce97c3)

A killed process keeps the page cache, so syncs were tested only by the simulator and on separate machines, which were
seldom to be had. Each node can now run on an ext4 image. A power loss kills the process, shuts the file system down with
`EXT4_IOC_SHUTDOWN` and no flush, and mounts it again. A FUSE layer that holds back writes would also do, but is a new
dependency and not the real file system; it was not built.

To test the test, `fsync` and `fdatasync` were made to do nothing. On the primary, the first `blackout` gave 3,890 breaches of
`P1`. On the followers, it left one that could not serve.

The kill comes first, so that no node sees errors from a dead file system, and a sync that has begun therefore ends.
`slow_disk` holds each sync back for 200 ms, so that most kills come between a write and its sync. Sectors are not torn
or reordered; that is left to the simulator.

## The release's check (399f863)

No run found a breach, and none was repeated.

| Run | Commits acknowledged | Values compared |
|---|---:|---:|
| Six machines for 7 minutes, asynchronous | 5.2 million | 11.0 million |
| The same with `--sync-followers 1`, promoting after all six had lost power | 3.8 million | 17.0 million |
| One machine: 14 runs and 723 scenarios, two of the runs under sanitizers | 15.7 million | 58.0 million |

The six were a primary with four cores and five followers with one each, three or all of them relays. They were offered
15,000 commits a second through power losses, pauses, one-way partitions, slow and full disks, clock jumps, wipes, old
copies and backups, and a promotion. The longest waits for any acknowledgement were 13 and 18 s. In the end `verify` gave one
root hash on all six. The simulator's seeds 500000 to 599999 passed too, as clusters and as stores.

## An hour's soak

At 276cb55, 2,500 commits a second for 61 minutes, with a 32 MB cache, pauses and bad links, and no restart: 8.7 million
commits and no breach. These are medians over each ten minutes.

| Node | Disk, MB | Memory, MB |
|---|---|---|
| Primary | 87, 97, 98, 98, 96, 97 | 138, 170, 165, 209, 218, 221 |
| First relay | 69, 71, 70, 71, 69, 70 | 74, 91, 106, 122, 131, 136 |
| Second relay | 69, 71, 71, 71, 69, 69 | 79, 92, 100, 125, 119, 146 |
| Follower | 68, 70, 70, 70, 70, 69 | 68, 91, 92, 112, 113, 113 |

Disk and lag were level. Memory on the primary and the relays was still rising at the end: see [memory-over-hours.md](memory-over-hours.md).

At 399f863 the same soak ran at 5,000 commits a second: 17.6 million commits and no breach.

| Node | Disk, MB | Memory, MB | Peak memory | Lag, ms |
|---|---|---|---:|---|
| Primary | 114, 121, 123, 119, 119, 120 | 112, 124, 124, 126, 126, 129 | 155 | |
| First relay | 91, 90, 92, 92, 92, 93 | 65, 67, 67, 69, 72, 74 | 90 | 32 to 36 |
| Second relay | 91, 90, 92, 92, 92, 92 | 74, 76, 78, 75, 77, 78 | 94 | 32 to 35 |
| Follower, paced at 300 ms | 69, 71, 71, 71, 71, 71 | 71, 71, 71, 71, 71, 72 | 82 | 238 to 261 |

Disk and lag are level, and so is memory on two nodes. After the first ten minutes, the primary still gained 5 MB and the
first relay 7, against 51 and 45 before. An hour cannot tell whether that stops.

## Wrong guesses

- **Commit IDs would survive a promotion.** They do not, so a blind resend could apply twice. Writers now read the lane
  first, and the limit is in the manual.
- **A follower's last read says whether a jump abandoned it.** It can go down the old branch between two reads, or while
  it still answers `LOADING`. The record alone therefore excuses a snapshot at any jump, and two scenarios set up the cases
  in which none is allowed. That stricter scenario is what exposed the relay's stale steps.
- **A lone pin is never ended.** Catch-up bodies are holders too. With 3 million keys and a 32 MB cache, six reads of
  pins on sources failed early. Such an end is now excused only where the node logged that it was over its budget.
- **An export is never refused.** The readers' own pins can spend the budget, and the manual then says to try again. The
  first retry (da92e09) also covered backups and delta files, which may always run beside pins. Those are now excused only
  while the node is making a transfer.
- **The first scenarios exercised relays.** With five nodes and the default of eight children, the primary fed everyone.
  The driver now passes `--max-children 2`.

## Lag after a frozen primary

In a 14-minute soak at dbaf9f0, a follower said `in_step` with a lag of 22 ms while it lacked commits acknowledged 3.2 s
earlier. The primary had been frozen between those replies and its next seal, and its first heartbeat afterwards named the
last sealed version as the newest. A heartbeat now names the newest durable version, read after the clock.
