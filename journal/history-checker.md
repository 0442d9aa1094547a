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
| After a split brain, a follower went on counting lag from the old primary. It said `in_step` with under a second of lag while it showed a snapshot that was 5 to 10 s old. | In two mixed runs; then in each round of `stale_snapshot` | ba4bfca |

These were fixed shortly before the check of dd69784. The last column is the scenario that fails on the code from before them.

| Finding | Fix | Scenario |
|---|---|---|
| A relay turned away a follower that was ahead of it, so `promote --peers` did not hear of the only holder of acknowledged commits, and dropped them. | 3db0df2 | `lone_holder` |
| A primary restored onto a new disk accepted revoked tokens until a follower brought the list back. | b77a6a6; dd69784 restores the list before the data | `revoked_backup` |
| A follower that lost its log and healed by staged deltas alone never began a new one. Its next start found the same damage, and needed a link. | ac710ec | `lost_log` |
| A snapshot from before a restore was shared with followers that the restore had abandoned, and a killed former primary on a forked history asked for snapshots for ever. | 17799a6 | |
| Status counted a snapshot before its version showed, so it looked like one with no cause. | e5ceaf2 | |

The first `lost_log` passed on the faulty code, since live steps began a new log. It now heals by one large delta, at a slow pace.

Up to dd69784, no run of the history checker showed a read that differed from its version, or a step backward without a new
restore id. The simulator has shown such steps: see below.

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

## The latest check (e907409)

**This code did not pass.** Its three histories on separate machines did, but a run on one machine and four simulator seeds failed. **The changes since
have had no such check.** The checker wrote only the fixes of [wide damage](wide-damage.md), the log's buffer, etcd's token and the crash below. Groups on separate machines were checked apart.

Each run had a primary with four virtual cores, and a relay and two ships with two. The ships' link had a round trip of 80 ms and lost 1%.
15,000 commits a second were offered. Each run ended with one root hash on all four.

| Run | Commits | Values compared | Commits/s between faults |
|---|---:|---:|---|
| 8 minutes, a cache of 1 GiB | 5.9 million | 25.8 million | 15,000 |
| 8 minutes, a cache of 32 MB; 500 MB of keys and values, with 400 MB of memory free on followers and 700 on the primary | 2.8 million | 25.9 million | **12,000, falling to 5,000** |
| An upgrade from 0.1.0 under its own checker, 260 s, a cache of 32 MB | 2.8 million | 7.1 million | **7,500 after the upgrade**, and about 14,000 before, on less data |

The first two had pauses, kills, power losses of the primary and of all, three one-way partitions, full disks on three nodes, a slow disk, a ship that was dead
for 220 s, a wipe, an old copy, an early backup and a clock three days ahead. The first had a ship at 2 Mbit/s. The upgrade had kills soon after two nodes
were upgraded, a ship that came back as 0.1.0, and a backup of 0.1.0. The second run's data files, of about 500 MB, exceeded the followers' memory, but hardly the primary's.

A run on one machine **failed**, with 654 findings of `P2` and 60 of `conditions`. It had `--sync-followers 1`, `--disk-mb` and seed 41020: 105 scenarios of 60 kinds,
and 5.9 million commits. Every finding is in a lane that had a commit in flight when `damage_primary_files` cut `ids.*` short. In the two that were traced, the value read
was that commit's own, and the resend had run again. The guarantees of the time allowed that without `SINCE`. The fault was the checker's, which took
the second answer for the only one: see [below](#commits-in-flight-when-their-ids-are-lost).

| Simulator | First seeds | Seeds | Failed |
|---|---|---:|---:|
| `store` | 45000000 | 45,000 | 0 |
| `cluster` | 44100000, 45100000 | 30,000 | 2 |
| `group` | 46200000 | 25,000 | 1 |
| `ships` | 45300000 | 500 | 0 |

| Seed | Finding | Fix |
|---|---|---|
| 7300556, from another sweep | A primary that stopped before its first seal handed nothing over, and did not say so. | bdef88f |
| 45102526 | A follower that could not make its store crashed when steps queued up. | c8a1d9d |
| 45105899 | A rotten staged page was taken for a bad chunk, so the follower asked again for ever. | 57d8165, which passed this seed and 15,100 more. |
| Group 46212606 | **Eight acknowledged commits were lost.** The primary lost power and got a copy of its directory that was 0.12 s old, while a standby's disk was full. Its unsynced mark was gone, so it voted under its old id. With the mark synced, the seed passes. | **Open.** A second sync for each answer would close it; that was not built or timed. |

All 43 fuzzers ran for 60 s each, and found nothing. Those that start a node made only 1,000 to 3,000 tries. The replies of etcd's gateway,
the `scrub` note and the notes of import and export have no fuzzer, and none sends messages to a running member.

### Earlier that day

| Commit | Run | Result |
|---|---|---|
| c68b2f9 | The upgrade, 3.3 million commits | Passed, but followers that staged every step never cleaned: a relay's file reached 1.02 GB for 122 MB in use. At e907409 it was 220 MB. |
| 88c2259 | The run with a small cache, 4.8 million | `P7`: no commit for 120 s. The primary was off for that time, since it was started late after a power loss. |
| c6d31bb | The same faults with `--sync-followers 1`, a cache of 512 MB, and no partition or power loss; 5.8 million | Passed, at 12,000 to 15,000 a second |
| 67f79ac | The run with a large cache, 6.0 million | Passed |
| 88c2259, c6d31bb | One machine, seed 41010: 38 and 70 scenarios | The [refused `promote`](promotion-without-loss.md), then a pass |
| a89e2e9, 75520ad | One machine with `--disk-mb`, seed 41011 | [`damage`](wide-damage.md), then a pass of 67 scenarios |
| c68b2f9, a89e2e9, before 75520ad | 73,900 simulator seeds of all four kinds | Passed |

## The check of f6359b7

**This code did not pass.** No history had a wrong read, a lost acknowledged commit or an unreported step backward, but there
were the findings below. The checker had written no `src`. No run was repeated.

Each machine had eight virtual cores and a 32 MB cache. 15,000 commits a second were offered; with outages, the runs on separate
machines averaged 5,800 to 12,800, so none shows that rate held.

| Run | Commits | Values compared | Result |
|---|---:|---:|---|
| Four machines, a single primary, 7 minutes, 226 MB of data | 3.3 million | 10.7 million | Passed |
| The same, a group of three and a follower | 2.4 million | 11.3 million | `lag`, `protocol`, `pins`\* |
| Four machines, `--sync-followers 1`, 200 s | 2.6 million | 2.5 million | Passed |
| The same, a group | 1.6 million | 2.5 million | Passed |
| One machine, a single primary: seeds 22119, 22133, 22135, 22137 and 23137, 250 scenarios | 18.4 million | 36.1 million | `pins`\* in two |
| Seeds 23119, 23133 and 23135, stopped by their findings after 33 | 2.2 million | 2.9 million | `commands` in two, `damage` |
| One machine, groups of three and five: seeds 22132, 22134 and 22136, 264 scenarios | 9.2 million | 18.7 million | `lag` in one |

The first two had power losses of one machine and of all, pauses, kills, slow and full disks, a wipe, an old copy and an early backup,
and the first a lossy link. The next two had power losses and partitions, some one-way, and the third a promotion. Each ended with one
root hash on all four.

\* The checker's own fault: a full disk ends even a lone pin, as the manual says, and the log line had been reworded (8d2757e).

| Simulator | First seeds | Seeds | Failed |
|---|---|---:|---:|
| `store` | 34800000 | 225,000 | 0 |
| `cluster` | 34900000, 35000000, 35100000, 35200000 | 88,000 | 20 |
| `group` | 35300000, 35400000, 35500000 | 73,500 | 7 |
| `ships` | 35600000 | 2,272 | 3 |

| Finding | Seeds | Cause | Fix |
|---|---|---|---|
| A standby said `in_step` while up to 6.7 s behind. | 22134 | It dated the primary's word by its arrival. | 5d62479 |
| A follower stayed `no_space` on a disk that reports no limit. | 11, as 34901584 | A sum wrapped. It was first taken for the simulator's fault, and hidden by a cap there (8d2757e, 4540842). | fe37107 |
| A commit got `CORRUPT` in a group. | 7, as 35400176 | The simulator's: that disk had just halted. | 8d2757e |
| Ships' transfers filled the primary's disk, and a commit was refused (`P7`). | 35600110, 35600554, 35601414 | Not traced | Open |
| A segment's count was too low after a lost write. | 35001089 | `RecordFile::trace` trusted a stale patch of the same place and size, whose CRC holds. | 1873692 |
| A group's primary with a full disk answered `ERR`, not `NOSPACE`. | | `Core::unfit` gives one code for all trouble with the log. | Open |
| `promote` refused for want of a follower that was there. | 23119, 23133 | Probably its earlier id: it had lost its witness under 15 s before. | Open |
| Two rotten pages of a follower were not mended in 60 s. | 23135, `--keys 1500000` | Unknown. It found them, but `live_damage` restarts it after each second. | Open |
| A level follower still said `diverged` after a restore. | 34917604, 35213622, 35218464 | Not traced | Open |
| With `--sync-followers 1`, commits waited for good after a promotion. | 34908396, 34919497, 35010656 | Probably the rule for newcomers: the only follower was the wiped old primary, and the simulator does not `forget`. | Open |
| A reply's list of erased keys differed from the model's, after a mend. | 35015481 | The simulator's: see [cleaning.md](cleaning.md). | 1873692 |
| A ruined page of a primary held up its follower. | 34919162 | The [same wrapped sum](#seed-34919162) made the primary let its log go. | fe37107 |

A standby that had been down for about 30 s was still 53 s behind a minute later, and behind when the load ended: it applies
entries little faster than a saturated primary makes them.

Not run: data larger than the machine's memory, an upgrade from 0.1.0 under load, the fuzzers, a soak, and clock jumps on separate machines.

## The check of 57e7dfd

There was no breach, and no run was repeated. **This code has had no soak**: see [what is still open](memory-over-hours.md#what-is-still-open).

| Run, offered 15,000 commits a second | Commits acknowledged | Values compared |
|---|---:|---:|
| Six machines for 9 minutes, asynchronous, seed 9873 | 7.0 million | 8.3 million |
| The same with `--sync-followers 1`, seed 9874 | 6.6 million | 7.8 million |
| One machine, seed 9870: 142 scenarios | 11.9 million | 12.6 million |
| With `--disk-mb`, seed 9861: 150, of all 58 kinds | 12.9 million | 13.7 million |
| With `--sync-followers 1`, seed 9872: 135 | 10.7 million | 11.9 million |

The machines and faults were those of the check below. Both six-machine runs held 15,000 commits a second between faults, and ended with one
root hash on all six. The simulator's seeds 17000000 to 17099999 passed, as clusters and as stores.

Seed 9861 had failed before, but took another course from its 59th scenario, so its pass does not prove the fix.
`Drafts.StagingFreesThePlacesOfLeavesThatWereCutOffTheFile` does: it fails without it.

### The check before that (1552638)

**This code did not pass:** in one run, the final `verify` found a place in a follower's data file that had leaked. No read was wrong, there was
no other finding, and no run was repeated.

| Run, offered 15,000 commits a second | Commits acknowledged | Values compared | Result |
|---|---:|---:|---|
| Six machines for 9 minutes, asynchronous, seed 9863 | 7.0 million | 8.2 million | Passed |
| The same with `--sync-followers 1`, seed 9864 | 6.7 million | 8.0 million | Passed |
| One machine, seed 9860: 124 scenarios | 11.9 million | 11.0 million | Passed |
| With `--disk-mb`, seed 9861: 131, of all 58 kinds | 13.1 million | 12.7 million | `commands`, once |
| With `--sync-followers 1`, seed 9862: 129 | 8.6 million | 11.4 million | Passed |

The six machines were a primary and a relay with four cores, and four followers with two. The faults were those of the
[check of 3c2ad13](#an-earlier-check-3c2ad13). Both runs held 15,000 commits a second between faults; outages included, they averaged about
12,400 and 11,800. The longest waits for any acknowledgement were 22 s. In the end `verify` gave one root hash on all six. The runs on one
machine kept their files in memory, and overloaded it, since they ran together and beside two soaks. They averaged 13,200, 13,100 and 9,600 a second.

The simulator's seeds 16000000 to 16099999 passed, as clusters and as stores.

In seed 9861, `damage_files` had cut a follower's data file to 31,699 pages. The follower mended every key, but page 35401 stayed in use with
nothing pointing to it. `StagedTree::complete` skips a replaced page that lies past the file's end, and does not note the leak, so no checkpoint
looks for it. That dates from d545b48. `verify` then calls the directory damaged, a restart does not help, and the file cannot be shortened.

A one-off test cut 400 pages from a stopped follower's file, and replaced their keys by one delta of 12.5 MB. It leaked 222 to 239 places in
three tries of three, and leaked at 9078ad4 and 385c683 too. 57e7dfd sets `leaked` at that point, and a build with that line leaked none in three. The run
itself was not traced: it is tied to this cause by the same report from `verify`, for a place past the end of a file that had not grown again.

### An earlier check (9078ad4)

The history checker found no breach, and none of its runs was repeated. **One simulator seed failed,** on the simulator's own time limit,
which was then changed. [The soak](#an-hours-soak) is judged below.

| Run, offered 15,000 commits a second | Commits acknowledged | Values compared |
|---|---:|---:|
| Six machines for 9 minutes, asynchronous, seed 9840 | 7.1 million | 8.1 million |
| The same with `--sync-followers 1`, seed 9841 | 6.7 million | 8.1 million |
| One machine, seed 9842: 139 scenarios | 12.0 million | 13.2 million |
| With `--disk-mb`, seed 9843: 148, of all 58 kinds | 13.1 million | 13.9 million |
| With `--sync-followers 1`, seed 9844: 140 | 11.0 million | 12.7 million |

The six machines were a primary and a relay with four cores, and four followers with two. The faults were those of the
[check of 3c2ad13](#an-earlier-check-3c2ad13). Both runs held 15,000 commits a second between faults; outages included, they averaged about
12,500 and 11,900. The longest waits for any acknowledgement were 22 and 21 s. In the end `verify` gave one root hash on all six. The runs on one
machine kept their files in memory.

| Simulator | Seeds | Failed |
|---|---|---|
| Stores | 12000000 to 12099999 | None |
| Clusters | 12000000 to 12099999 | 12091056, which fails at 96bffec too |
| Clusters, with the first change to the limit (204452b) | 13000000 to 13099999 | None |
| Clusters, with the second (a259ad6) | 14000000 to 14099999 | None |

That seed gave no wrong answer. Four followers each needed a body of 480 kB, in about 1,000 chunks. Under stalls each took 31 to 34 s, and
they were encoded in turn. The last was half way, at the same pace, when the two minutes ran out. So 204452b added the time spent in a
queue to the limit, and a259ad6 allows that extra time only while every follower gains. Neither changes `src`.

Both were compared with the old limit on 800 seeds, each forced to four followers, 512-byte chunks and long stalls. These are the seeds that failed:

| Bug planted, under stalls | Old limit | 204452b | a259ad6 |
|---|---:|---:|---:|
| None | 10 | 1 | 5 |
| One follower hangs | 647 | 647 | 647 |
| It keeps breaking off its transfer | 558 | 554 | 558 |
| One hangs, and another keeps breaking off | 661 | 661 | 661 |
| One never gets an encoder | 684 | 684 | 684 |
| One hangs for 125 s; or gets no encoder for that long | 647; 684 | 453; 523 | 647; 684 |
| The same for 100 s | 138; 69 | Not run | 34; 6 |
| Bodies are not shared | 19 | 2 | 11 |
| Encoders go in order of joining; or there is only one | 11; 11 | 1; 1 | 4; 6 |

So the limit is still **less strict** than it was: a delay that ends by itself within 110 s now mostly escapes. The old one caught it only
when the transfer after it overran. None of the three tells a bad order of encoders from no bug; `tests/fleet/feed_test.cpp` does. The five
failures with no bug planted were not all traced, so a rare seed may still meet the limit.

| Test with real processes, not in `tests` | Result |
|---|---|
| The 1,500 rounds of long keys that failed [before](#the-check-before-it-385c683), 1,500 new ones, and ten by delta files | Nothing was refused |
| A follower behind a primary with a page that nobody has | It asked 4.7 times a second |
| A primary with 4 GB in its cache, and 80% of its keys deleted in scattered ranges | No memory was returned. In a minute two commits, 10 s apart, waited about 25 ms, probably for the page pool's trim. At 385c683 none did. |
| The same with every key deleted | From 4,201 to 152 MiB within 20 s, where 385c683 kept it all. The longest commit took 132 ms, against 172. |

The last two rows are one run each, with files in memory.

### Promises that had no test

The manuals were read again for promises that neither the checker nor a test covered. These were tried once at 385c683, with real processes.
All but the two about memory now have a test, in `tests/e2e` or `tests/server`:

| Promise | Result | Test |
|---|---|---|
| `--pin-mb` and `--spool-mb` set their budgets | They do, but the manual said too much: `--pin-mb` can end a lone pin, and spools reached 21 MiB under a budget of 16. It now says so. | `test_budgets.py`, but see below |
| Import and export work in bounded memory | Peaks of 107 and 144 MiB to import 83 and 334 MiB, and of 38 to export | None: memory figures belong in a benchmark |
| An idle node returns free memory | A follower went from 38 to 26 MiB within 25 s of a snapshot | None, likewise |
| The last 1,000,000 IDs are kept; `old_ids` stops at 900,000 | The oldest was, across a kill too | `test_limits.py` |
| Limits on a request's size and arguments, a reply's size, and waits and pins of a week | Each is enforced | `test_limits.py`, on both sides of each |
| Clients need TLS 1.2 and the fleet 1.3; the fleet page cannot be framed | Older versions are refused; the header is sent | `test_access.py`; `test_http.py`, for the header |
| `CLIENT TRACKING`, `CLIENT REPLY` and `CONFIG SET` are refused | They are | `test_resp.py` |
| Backups, exports, tickets and delta files have mode 0600; the state directory's last default | As stated | `test_credentials.py`; `test_options.py` |

**`--pin-mb` could end a pin that was well within it. This is fixed.** At 9078ad4, with `--pin-mb 4 --cache-mb 16`, a lone pin that kept
4 KiB got `EXPIRED` within about a second of writes to other keys. `HoldBudget::spent` went by `held_disk_bytes`, which just after a checkpoint
also counts pages that only the node's own snapshots hold. Under flat-out overwrites that reached 12 MiB with a cache of 16 and 33 with 64,
and once 109 with 512. No pin ended under the default budget, and no read was wrong.

A dropped place waits with the newest snapshot that can reach it. `Lifetimes` now also counts the waiting places by version, and the budget
takes only the versions of pins and holds. When a place is freed has not changed. A place that a newer snapshot also keeps counts once that
is released; until then, ending the holder would not free it. The memory figure still includes the node's own snapshots, so it no longer
ends a lone holder when `--pin-mb` is set, as it never did by default. `test_budgets.py` and `hold_budget_test.cpp` have the tests.

Not tried: systemd's restart of a unit, and a fleet of mixed releases, since there is only one.

### The check before it (385c683)

**This code did not pass:** cluster seed 10016007 showed a sound delta being refused. The history checker found no breach, and none of
its runs was repeated.

| Run, offered 15,000 commits a second | Commits acknowledged | Values compared |
|---|---:|---:|
| Six machines for 9 minutes, asynchronous, seed 9820 | 6.6 million | 7.5 million |
| The same with `--sync-followers 1`, seed 9821 | 6.7 million | 7.3 million |
| One machine, seed 9810: 124 scenarios | 11.7 million | 11.8 million |
| With `--disk-mb`, seed 9811: 143, of all 58 kinds | 12.8 million | 13.2 million |
| With `--sync-followers 1`, seed 9812: 146 | 10.7 million | 12.1 million |

The machines' sizes and the faults were as at 9078ad4. The longest waits for any acknowledgement were 13 and 22 s. In the end `verify`
gave one root hash on all six. The runs on one machine kept their files in memory.

Outages included, both runs on six machines averaged about 11,700 commits a second. Between faults the synchronous one held 15,000. The
asynchronous one did at first and after the promotion, but held only 11,000 to 13,000 for over three minutes from its first pause, across
a restart of the primary. **The cause was not found.** On the same machines afterwards, a pause alone left the rate at 15,000, and with
no faults the fleet took 30,500 a second for two minutes. It did not recur at 9078ad4, on other machines.

| Simulator | Seeds | Failed |
|---|---|---|
| Stores | 10000000 to 10099999 | None |
| Clusters | 10000000 to 10099999 | 10016007, which fails at 96bffec too |

In that seed two neighbouring subtrees without keys had one hash, and a body named a bound by it:
[delta-encoding.md](delta-encoding.md#a-hash-does-not-name-one-page) has the cause and the fix (f099c75). No read was wrong. Real processes
met it with no fault, once keys of 1,006 bytes were put in order and then deleted from the top. The history checker's workload never had.

| Test with real processes | Result |
|---|---|
| 1,500 such rounds, of up to about 100 keys each | 45 cost a snapshot. None did with the tags turned off. |
| One of those rounds, carried by delta files | The file was refused, and so were three more from new tickets. |
| 4,311 rounds of long random keys and range deletes | None failed |
| A follower with one failed transfer, behind a primary with a page that nobody has (76ec5d9) | It asked 4.7 times a second, against 120 at 3c2ad13, and cost the primary 0.09 cores against 1.9. With the page put back it caught up by delta. |

### An earlier check (3c2ad13)

The history checker found no breach, and none of its runs was repeated. **One simulator seed failed,** on the simulator's own time limit.
**This code did not pass:** [the soak](#an-hours-soak) did not show memory level, and a second sweep found a retry loop (seed 9155923).

| Run, offered 15,000 commits a second | Commits acknowledged | Values compared |
|---|---:|---:|
| Six machines for 9 minutes, asynchronous | 6.6 million | 7.0 million |
| The same with `--sync-followers 1` | 5.6 million | 7.0 million |
| One machine, seed 9702: 124 scenarios | 11.8 million | 11.1 million |
| With `--sync-followers 1`, seed 9704: 149 | 10.9 million | 12.4 million |
| With `--disk-mb`, seed 9703: 141, of all 58 kinds | 12.9 million | 13.4 million |

The six machines were a primary with four cores and five followers with one to four. Three were relays, and all five after the
promotion or with `--sync-followers`. Each run had six power losses of one machine and three of all (within 3 s), two pauses, three
one-way partitions, three slow and three full disks, clocks set three days ahead and behind, three wipes, two old copies, a rollback, and
three restores of an early backup. The promotion came after all six had lost power, and chose a relay that had been cut off for 10 s. The
longest waits for any acknowledgement were 22 s, while the primary's disk was full. In the end `verify` gave one root hash on all six.
The runs on one machine kept their files in memory, the ext4 images included.

The synchronous run on six machines often held only 11,000 to 14,000 commits a second between faults, where that of 96bffec had held
15,000 on other machines. So both were offered 40,000 a second on the same six, with no faults, twice for 100 s. 96bffec acknowledged 1.60
and 1.61 million, and 3c2ad13 1.60 and 1.65. They are equally fast, and these machines left little room above the rate offered.

| Simulator | Seeds | Failed |
|---|---|---|
| Stores | 9000000 to 9099999 | None |
| Clusters | 9000000 to 9099999 | 9057418, which fails at 96bffec too |

That seed gave no wrong answer. With `--sync-followers 2`, 505-byte chunks and stalls of up to 357 ms, its first load of 1.3 MB was not
acknowledged within the two minutes allowed. In a scratch copy that waited on, it was after 133 s, with no transfer repeated, and the rest
of the seed passed. The simulator's wait was changed afterwards (30f0a9d): see [simulation.md](simulation.md).

The servers differ from 96bffec only in calling `malloc_trim` every 10 s while they wait for a signal to stop, instead of when a pool's last
thread retires. A one-off test with real processes, which is not in `tests`, was aimed at that:

| Test | Result |
|---|---|
| SIGTERM or SIGINT to a primary and a follower: at once, after 23 s, after short pauses, after a long one, and during one | All 20 exited with 0 within 40 ms, and `verify` passed |
| SIGSTOP and SIGCONT alone, 20 times for 50 ms or once for 12 s | None exited |
| A follower with a 32 MB cache, idle for 30 s after a snapshot of 340 MB, three times each | From a peak of 45 MB to between 21.4 and 21.6, against 20.7 to 21.0 at 96bffec |

### An earlier check (96bffec)

It passed, but its soak did not show that the primary's memory was level.

| Run, offered 15,000 commits a second | Commits acknowledged | Values compared |
|---|---:|---:|
| Six machines with the same kinds of fault, asynchronous and with `--sync-followers 1` | 6.9 and 6.6 million | 7.7 and 7.8 million |
| One machine, seeds 9502 to 9504: 398 scenarios | 35.1 million | 36.3 million |
| Two runs of one-off scenarios aimed at the last fixes: 39 | 3.6 million | 6.1 million |

The simulator's seeds 7000000 to 7099999 passed, as clusters and as stores, and afterwards cluster seeds 8000000 to 8299999. So did
1016466, 1257025, 2015272 and 6040538, which had failed on earlier code. The one-off scenarios promoted a relay that already held the key
or had a damaged log, refused a restore of a damaged primary, and checked lag with clocks an hour behind. They are not in `tests/history`.

### The two checks before it (4d6b83f, 7a07592)

**Neither commit passed.** Both passed the two runs on six machines, the default and synchronous mixes, and 100,000 store seeds.

At 4d6b83f, cluster seeds 3000000 to 3099999 passed, but 1257025 still failed. The soak was stopped for its fix, and four runs had failed:

| Finding | Cause | What changed |
|---|---|---|
| `damage`, seed 9203 with `--disk-mb` | Rot hit a page of the primary that no follower had yet. That was a stated limit, but its cost was not: no follower could move on, while the primary took 677,000 more commits. | The manual says so, and how to give the keys up (f4cf858). `live_damage` spares such pages. |
| `crash`, the same seed after that change | A power loss emptied the `primary.key` that had been copied in for a restore 87 s before. | `restore` syncs it (3c3e4c4, 7a07592); `restored_key` |
| `commands`, in a one-off scenario | It expected `promote` to fill a directory that held only the key. The refusal is meant. | It demands the refusal, and then promotes an empty follower. |
| `P3` twice, in the same run after that change | After a power loss and rot throughout its log, a promoted relay stepped back by about 1,100 commits unreported. That fits the stated limit for a log's last records, but the logs were overwritten, so it is not proved. | It rots only a record that a later one says was synced. Each step back since has been reported. |

At 7a07592, the mix with `--disk-mb` passed too, as did the runs that had failed (seeds 9102, 9108 and 9203), the soak, and cluster seeds
1000000 to 1099999. Of 6000000 to 6099999, one failed. In 6040538, a relay whose witness could not be written as it started, and which
had its own address in `--primary`, followed itself until its next restart. No read was wrong. Real processes did the same in three
tries of three, and no longer do at 96bffec, which differs from 7a07592 only by that fix.

### An earlier check (dd69784)

**This code did not pass.** The history checker found the understated lag above, and the simulator two unreported steps
backward. No read differed from its version, and no run broke `P1` or `sync`.

| Run, offered 15,000 commits a second | Commits acknowledged | Values compared | Result |
|---|---:|---:|---|
| Six machines for 9 minutes, asynchronous | 6.9 million | 8.7 million | Passed |
| The same with `--sync-followers 1` | 6.5 million | 8.5 million | Passed |
| One machine, seed 9107: 144 scenarios | 11.5 million | 13.2 million | Passed |
| With `--sync-followers 1`, seed 9109: 150 | 10.7 million | 12.6 million | Passed |
| With `--disk-mb`, seed 9108: 164 | 12.9 million | 14.6 million | `lag`, twice |
| Seeds 9102, 9103 and 9106, stopped within 9 minutes: 151 | 8.1 million | 16.4 million | `lag`, twice, in the first |

The last three runs saturated the disk that they shared with the soak, so they were stopped, and their records checked as far as they
went. The other runs on one machine kept their files in memory, the ext4 images included.

The six machines were a primary with four cores and five followers with one to four. Three were relays, and all five after the
promotion or with `--sync-followers`. Each run had seven power losses of one machine and three of all, two pauses, three one-way
partitions, two slow and three full disks, clocks set three days ahead and behind, three wipes, two old copies, a rollback, and three
restores of an early backup. The promotion came after all six had lost power, and chose a relay that had been cut off for 8 s. The
longest waits for any acknowledgement were 21 and 20 s, while the primary's disk was full. In the end `verify` gave one root hash on all
six.

| Simulator | Seeds | Failed |
|---|---|---|
| Stores and clusters | 700000 to 799999 | None |
| Stores | 1000000 to 1099999 | None |
| Clusters | 1000000 to 1299999 | Two, both `P3` |

Seed 1016466 promoted a follower with a rotten page just after a power loss, and was fixed in 5e8a717. In seed 1257025 a follower that
had stopped cleanly started on an old disk while reads were failing, and served the old version. One unreadable sector had hidden the
witness's newest slot; 7d5e3b4 keeps each slot in two blocks. Both seeds pass after their fixes.

At 4d6b83f, seed 9108 with `--disk-mb` passed: 125 scenarios and 12.6 million commits. Seed 9102 stopped after 40 scenarios with `P4`,
which was the fault of `wrong_base`. A ticket can trail the version that its node shows, so the delta that had to be refused was for the
right base.

### An earlier check (399f863)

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

Two soaks of 90 minutes ran at 9078ad4, with a 32 MB cache, pauses, cuts and bad links, no restart, and a preloaded library that logged
`mallinfo2`. The test suite and the one-machine runs above shared the machine. The judge had written no `src`, and fixed the test before seeing
any data. After 20 minutes of warm-up, on every node of both soaks:

- the lowest memory sample in each ten minutes may rise by 3 MB an hour, by least squares, and by 5 MB from first to last;
- median disk may rise by 3% an hour, and by 5% in all;
- median lag in the last 20 minutes may be 1.25 times that in the first 20, plus 10 ms.

At 5,000 commits a second (seed 9805, on disk) there was no breach in 26.0 million commits and 72.3 million values, and **everything was level**.

| Node | Lowest memory, MB | MB an hour | Disk, MB | Lag, ms |
|---|---|---:|---|---|
| Primary | 96, 98, 98, 101, 98, 97, 98 | +0.9 | 118 to 120 | |
| First relay | 62, 61, 62, 61, 61, 64, 64 | +2.4 | 91 to 93 | 38 to 46 |
| Second relay | 65, 65, 65, 62, 61, 63, 63 | -3.0 | 92 to 93 | 38 to 48 |
| Follower | 57, 57, 57, 57, 57, 59, 59 | +2.1 | 76 to 78 | 39 to 50 |
| Follower, paced at 300 ms | 61, 60, 60, 62, 62, 62, 61 | +1.3 | 71 to 72 | 280 to 313 |

At 15,000 (seed 9804, files in memory) there was no breach in 78.0 million commits and 71.3 million values, but **it failed that test**.

| Node | Lowest memory, MB | MB an hour | Disk, MB | Lag, ms |
|---|---|---:|---|---|
| Primary | 112, 117, 114, 120, 116, 117, 116 | +3.0 | 156 to 163 | |
| First relay | 72, 72, 76, 76, 78, 75, 79 | **+6.2** (±1.9) | 127 to 131 | 51 to 56 |
| Second relay | 74, 73, 76, 73, 72, 80, 77 | **+4.1** (±3.0) | 125 to 131 | 52 to 55 |
| Follower | 64, 64, 65, 65, 65, 65, 65 | +1.1 | 80 to 83 | 50 to 64 |
| Follower, paced at 300 ms | 45, 45, 46, 45, 49, 46, 46 | +1.7 | 82 to 88: **+2.6 an hour**, against 2.55 | 308 to 322 |

### The longer test (e9a891f)

Seven periods are too few for those limits. Records resampled from that soak to have no trend failed 22 to 42% of the time, and a planted leak of
6 MB an hour passed 15% of the time. The first proposal was the same limits over 140 minutes. A second reading showed that this was less strict:
it dilutes an early rise that stays, and would have passed the very rise that had failed. So the [test](../docs/internals/testing.md#judging-a-soak) also
judges minutes 20 to 90, unless their rise is given back. It was fixed before any new sample was seen.

| Planted on a relay, % caught | 90 minutes | 140 minutes | With the amendment |
|---|---:|---:|---:|
| A steady 4 MB an hour | 64 | 85 | 88 |
| A step of 6 MB at minute 40 | 86 | 66 | 87 |
| The same at minute 110 | 20 | 74 | 75 |
| A rise of 6 MB that is given back | 85 | | 53 |
| Nothing, on any node | 22 to 42 | 7 to 21 | 11 to 32 |

9078ad4 then ran for 140 minutes with seed 9804 again, and **failed again**, though with no breach in 120.7 million commits. Builds and other runs shared the machine for much of it.

| Node | Lowest memory, MB | MB an hour | Verdict |
|---|---|---:|---|
| Primary | 111, 122, 118, 119, 119, 120, 123, 120, 117, 121, 120, 118 | +1.6 | 7 MB in all, gained early |
| First relay | 73, 73, 85, 78, 82, 78, 80, 77, 77, 77, 78, 80 | +1.0 | The same |
| Second relay | 76, 77, 73, 83, 76, 77, 80, 81, 81, 75, 77, 83 | +2.1 | 7 MB in all; disk kept an early rise of 2.1% |
| Follower | 63 to 66 | +1.0 | Level |
| Follower, paced at 300 ms | 49, 43, then 53 or 54 | +3.4 | Over the limit |

Lag passed on every node. The rises were steps that stayed, and [the page pool was changed](memory-over-hours.md#the-pool-kept-its-peaks).

### Earlier soaks

Two soaks ran at 3c2ad13, with a 32 MB cache, pauses, cuts and bad links, and no restart. Other runs overloaded the machine in their first
half hour, and shared it afterwards. These are medians over each ten minutes.

At 15,000 commits a second for 75 minutes (seed 9603, files in memory), there was no breach in 64.9 million commits and 56.4 million values.

| Node | Disk, MB | Memory, MB | Lag, ms |
|---|---|---|---|
| Primary | 155 to 157 | 149, 142, 143, 148, 148, 148, 150, 156 | |
| First relay | 126 to 129 | 101, 102, 111, 108, 118, 114, 120, 120 | 176, then 52 to 64 |
| Second relay | 125 to 128 | 100, 104, 105, 110, 98, 107, 106, 107 | 126, then 53 to 66 |
| Follower | 80 to 83 | 70 to 72 | 151, then 53 to 68 |
| Follower, paced at 300 ms | 82 to 86 | 63, then 68 to 72 | 477, then 294 to 380 |

At 5,000 a second for 85 minutes (seed 9601, on disk), there was none in 24.2 million commits and 66.0 million values.
The primary's memory was 135, 138, 151,
141, 145, 152, 151, 155 and 156 MB. The other nodes' memory, and all disk and lag, were level after the first half hour.

**The primary's memory is level in neither,** and nor is the first relay's at the higher rate. [memory-over-hours.md](memory-over-hours.md)
has the causes.

At 96bffec, 5,000 commits a second were offered for 60 minutes, with a 32 MB cache, pauses, cuts and bad links, and no restart
(seed 9501). There was no breach in 17.2 million commits and 47.7 million values compared. These are medians over each ten minutes.
Other runs overloaded the machine in the first two, and it ran nothing else in the last two.

| Node | Disk, MB | Memory, MB | Lag, ms |
|---|---|---|---|
| Primary | 117, 119, 120, 120, 119, 120 | 141, 138, 137, 141, 142, 149 | |
| First relay | 93, 92, 92, 92, 93, 93 | 85, 83, 83, 83, 86, 85 | 120, 63, 34, 38, 45, 45 |
| Second relay | 93, 93, 92, 91, 92, 93 | 82, 85, 79, 80, 80, 81 | 132, 69, 33, 37, 44, 45 |
| Follower | 76, 77, 78, 77, 78, 78 | 68, 69, 68, 68, 68, 68 | 96, 64, 36, 37, 44, 45 |
| Follower, paced at 300 ms | 74, 74, 72, 72, 72, 72 | 68, 69, 69, 72, 73, 74 | 679, 429, 269, 287, 298, 319 |

Disk and lag are level, and so is memory on three followers. **The primary's is not.** Its lowest sample in each three minutes rose
steadily, from 130 MB at minute 6 to 142 at minute 54, while its cache and held pages stayed the same. The paced follower gained 6 MB.

At 7a07592, 5,000 commits a second were offered for 62 minutes, with a 32 MB cache, 259 pauses, cuts and bad links, and no restart
(seed 9401). There was no breach in 17.9 million commits and 49.9 million values compared. These are medians over each ten minutes.

| Node | Disk, MB | Memory, MB | Peak memory | Lag, ms |
|---|---|---|---:|---|
| Primary | 115, 119, 119, 119, 123, 120 | 108, 116, 119, 124, 148, 144 | 186 | |
| First relay | 92, 92, 93, 92, 93, 94 | 70, 76, 74, 75, 90, 88 | 112 | 40, 41, 37, 39, 94, 66 |
| Second relay | 91, 92, 93, 93, 94, 94 | 71, 74, 76, 74, 80, 85 | 105 | 38, 40, 38, 38, 86, 72 |
| Follower | 77, 78, 78, 76, 77, 78 | 60, 63, 64, 64, 72, 70 | 87 | 39, 39, 38, 39, 113, 64 |
| Follower, paced at 300 ms | 71, 72, 73, 72, 75, 75 | 68, 72, 72, 74, 75, 75 | 90 | 279, 272, 261, 275, 516, 447 |

Disk is level. Other runs shared the machine throughout, and overloaded it from the fifth period. Lag rose then, and was back near 45 ms
in the last two minutes. The primary gained 16 MB before that period and 24 in it, when it went from 28 threads to 45, and gave back
only 6. So this run does not show that memory is level.

At dd69784, 5,000 commits a second were offered for 62 minutes, with a 32 MB cache, 252 pauses, cuts and bad links, and no restart
(seed 9101). There was no breach in 17.5 million commits and 49.7 million values compared. These are medians over each ten minutes.

| Node | Disk, MB | Memory, MB | Peak memory | Lag, ms |
|---|---|---|---:|---|
| Primary | 120, 119, 120, 120, 123, 119 | 125, 126, 128, 137, 154, 152 | 179 | |
| First relay | 91, 92, 92, 93, 100, 92 | 82, 78, 85, 83, 102, 92 | 130 | 147, 32, 44, 53, 366, 64 |
| Second relay | 91, 92, 93, 93, 95, 93 | 85, 79, 80, 85, 89, 89 | 117 | 131, 31, 44, 54, 282, 63 |
| Follower | 74, 77, 77, 77, 78, 77 | 67, 66, 68, 69, 72, 71 | 87 | 66, 33, 45, 50, 620, 68 |
| Follower, paced at 300 ms | 73, 71, 73, 73, 76, 73 | 70, 68, 69, 69, 74, 72 | 91 | 710, 246, 295, 358, 999, 343 |

Disk is level. Other runs shared the machine throughout, and lag rose in the first and fifth periods and came back. The primary gained
27 MB and the first relay 10, mostly in the fifth period, when the primary also had the most threads. Neither gave it all back, so this
run does not show that their memory is level. Each follower's descriptors rose from about 30 to about 50 in the first half hour, and
stayed there.

At 276cb55, 2,500 commits a second for 61 minutes, with a 32 MB cache, pauses and bad links, and no restart: 8.7 million
commits and no breach. These are medians over each ten minutes.

| Node | Disk, MB | Memory, MB |
|---|---|---|
| Primary | 87, 97, 98, 98, 96, 97 | 138, 170, 165, 209, 218, 221 |
| First relay | 69, 71, 70, 71, 69, 70 | 74, 91, 106, 122, 131, 136 |
| Second relay | 69, 71, 71, 71, 69, 69 | 79, 92, 100, 125, 119, 146 |
| Follower | 68, 70, 70, 70, 70, 69 | 68, 91, 92, 112, 113, 113 |

Disk and lag were level. Memory on the primary and the relays was still rising at the end: see [memory-over-hours.md](memory-over-hours.md).

At 399f863 that soak ran at 5,000 commits a second: 17.6 million commits and no breach.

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

## What became of the last findings

| Finding | Cause | Fix |
|---|---|---|
| A standby understated its lag | It dated an append by its arrival, and a deposed primary began at no lag | 5d62479: by the primary's stamp, less the smallest gap seen |
| A follower stuck at `no_space` | A sum wrapped on a disk that reports no limit | fe37107 |
| Transfers cost the primary a commit (P7) | The data file kept the free segments that they had left, and the failing checkpoint came before the step that returns them | 1d8c49b |
| `ERR` for a group's full disk; a stale `diverged` | One line each | The two commits before 1d8c49b |

For P7 I first guessed that holders were ended too slowly, and ended them all at once. The seeds still failed, with nothing held and
two thirds of the file free. A commit now also waits half a second for room before it is refused.

A second reader then found three more beside these fixes, each with a test that failed: a frozen standby's status kept its old lag (603fc8b), a follower's sum of
room and staged pages still wrapped (e1f130a), and `diverged` outlasted the return of the primary's own data (92d8640).

Reading gave two causes for the slow mending of seed 23135. A restart forgot the damage, and the scrub's note had moved past it (605c703). And a follower looked for damage to ask about
only once a second, which was all the time that it got. The hang and the refused `promote` are in [promotion-without-loss.md](promotion-without-loss.md), and
1873692 cured the segment count after a lost write. Seed 35015481 was the simulator's fault.

## Seed 34919162

It takes another course since 1873692, so it was traced at f6359b7. The follower was at version 146, and a page born in 191 was ruined. The rebuild said that the log no longer
went back that far, though the simulator lets the primary keep all of it. The limit for that log is also a sixteenth of the disk's room, and it swung between 256 MiB and 40 kB. The disk
reported no limit, and adding the file's free segments wrapped the sum whenever those exceeded what the sparse files took. One such reading lets the log go for good.

With only fe37107's change to that sum, the seed ruins the same page at the same moment, rebuilds it and passes. So the cause had left main before the seed was written down, and needs
a disk that reports nearly 2^64 bytes free. `UnshippedLog.IsKeptOnADiskThatReportsNoLimit` (8bba959) fails with the wrap put back. Two earlier tries at that test passed with it, since the
fleet tests' small pages make small segments. A trace that called `Store::current()` made the seed pass.

## Commits in flight when their IDs are lost

The record of seed 41020 was gone, so the case was set up directly (`lost_ids`): with `--sync-followers 1` the followers are killed, the primary stops with commits
that it has applied and not answered, and `ids.*` is cut. On a sound build the old checker gave 234 findings of `P2` and 13 of `conditions` for two such faults, the same two kinds as that run's.

I had planned to treat such a commit as one that got `UNKNOWN`. That path was wrong too: it left the commit in doubt for ever, which holds only if a jump follows. The lane's next
commits were then judged without it, and gave some of those findings.

| Option | Verdict |
|---|---|
| Do not resend after damage | It would stop checking that intact IDs still answer. |
| Find the commit's version by `CHANGES` | A stamp may be later than its commit. |
| **Read first, then resend, and record both runs** (b4a3e12) | Kept. The first run has one version, at most that of the read. A second one is a finding if the commit has `SINCE`, or if neither the log nor `ids.*` was damaged since it was sent. |

The new checker passed the scenario with 85 commits found so. With the primary's check of `SINCE` taken out, it gave 49 findings of `once` and 6 of `P2`. A second reader, a model that had not written it, found it as strict
but for one excuse, a damaged header, which is gone. The whole run of seed 41020 was not repeated.

## A lock that outlived its process

A run of every scenario failed with a primary that was killed, waited for, and then refused its own directory as locked. The mapping for `mincore` was of the open file that holds the lock, and a
process that reads a node's files in `/proc`, as `ps` and the checker's sampler do, keeps its mappings for that moment. With such a reader in a loop the lock was still held after 57 kills of 100. The
mapping now has an open file of its own (d2e7e6e): none of 100.

## Finding a fork

The checker found where a jump left the old history by a binary search with `WAITVERSION`, taking `ABANDONED` for "after the fork".
Skipped versions get the same answer, so a skip before the fork could mislead the search, and seed 41020 failed a sound run. It also took any
leap of 500,000 versions for a jump. Once a primary skipped whenever it reached no follower, that would have failed many runs.

| Option | Why not, or why |
|---|---|
| Search only the versions that were acknowledged | The fork can lie among commits whose answers were lost, and a skip can lie between those. |
| Read the fork from a node's log | A record from other machines has no logs. |
| **Status lists the last jumps** | It is the node's own claim, as the search's answers were, and every later read tests it. Operators can use it too. |

A skip now needs no model at all: it is a gap in the numbers, across which nothing may be lost.

## Pairs, rollbacks and clones

The runs with `--sync-followers` became runs of a pair. `rolled_back_member` and `cloned_member` strip from a copy all that would show it to be one, so
only the quorum rules can pass them. The clone runs beside its original under the same paths, name and advertised address, and the proxies decide who reaches which.
Both passed at their first run. The one failure was my own wrong expectation, that a pair commits while its standby hears nothing.
