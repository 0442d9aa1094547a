# The promises of 0.6.0, and the result of each

A model that wrote none of the release's code recorded what clients sent and got under load and faults, and checked that against the brief and the manual.
It did so before the code froze, and again on the frozen code, **fd5ec60a**. The list and the verdicts are model-labelled. Counts are of the frozen code, unless a line says otherwise.

**No run lost a commit beyond the stated limits, or read a wrong record.** The first pass found [one stall](bugs/rotation_leaves_a_transfer_of_the_retired_key.md), which is fixed.
The last found a standby's lag 30 ms short, once.
The [known issues](../docs/known-issues.md) still break P1, P3, P6 and the promises on waiting and lag, in cases that these runs did not set up.

## Method

The recorder is that of [0.5.0](promises-of-0.5.0.md), with new clients and faults. It is not part of the project. Each node has its own ext4 image, so a power loss drops what was not synced.
The checker rebuilds every version of every history, and compares each read with it. After each storm of faults, commits must go on and every node must get in step.
It noticed all 28 errors that were planted in a record, 10 of them against the new promises.

| Runs | Shapes | Data |
|---|---|---|
| 3 with every fault | A single primary, a pair, three with etcd | 27 MB stored, and caches of 4 MB |
| 3 aimed at the followers' new paths | A single primary, a pair, three | 15 MB stored, and caches of 4 MB |
| 1 at the size where steps are listed | A single primary | 2.3 GB, of which the clients used 15 MB. Followers' caches were 4 MB. |
| 3 upgrades from 0.5.0, and back | A single primary, a pair, three with etcd | A few MB |
| 3 with many rotations, or wrong clocks | A single primary twice, a pair | A few MB |

Each had a relay or two and two followers of slices. The 13 runs took 57 minutes, with 1,259 faults, 5.8 million acknowledged commits and 1.7 million reads.
The faults included 63 kills, 58 power losses, 40 pauses, 63 cuts, 56 restores, 81 old disks, 39 takeovers, 9 promotions and 49 rotations.
The machine was busy, so the load swung from nothing to 11,000 commits a second. The first pass had 20 runs.

A change to members then landed, a175f3fb. Three more runs on it had every fault, 50 MB stored and caches of 4 MB: a single primary, a pair and three with etcd.
They had 195 faults, 353,837 commits and 391,350 reads, which the counts below leave out. The machine was overloaded, and both groups went about 30 s without a commit in a storm: [see below](#pauses-in-a-storm).
A standby that said `in_step` gave a lag of 1,394 ms, where it was over 1,406. It noted the time of its view only after working the view out, and so dropped a stall between the two. 0.5.0 does the same.
That is [fixed](bugs/standby_drops_a_stall_from_its_lag.md), but no recorded run has the fix.

### Pauses in a storm

**The pauses of about 30 s were not traced,** since those runs' records and logs were not kept. Only each run's longest pause and its counts of faults remain.

| Code | Runs of a pair or a group | Longest time without a commit in each, in seconds |
|---|---:|---|
| The first pass | 11 | 2.1 to 19.1, and 54.7 in a group of three |
| fd5ec60a | 7 | 2.8 to 20.8 |
| a175f3fb | 2 | 29.3 in a pair, and 30.7 in three with etcd |

So the frozen code had no pause as long, but code from before a175f3fb had a longer one. The figures neither blame that change nor clear it. It has been reverted as a precaution.
The faults could explain such a pause. Both runs had a takeover, forced or not, for which the recorder keeps a member away and may wait 20 s.
The group twice lost its majority for good, and the pair's members could be stopped, frozen or out of disk. Nothing shows which faults were in force.
After each of the five storms of each run, commits went on and every node was in step within 14 s.

### The followers' new paths

Status does not count them all, so some runs used a build that logs each path. In six of those it also listed steps from 8 MiB, and sent stored leaves without timing the link.

| Path | Times | With the real thresholds |
|---|---:|---|
| Blind deltas, and blind steps | 30, and 10,745 | All |
| Starts from page lists | 85 | 16 |
| Deltas that a relay made, whole and of slices | 63, and 144 | All |
| Chunks of stored leaves | 65 | None; 4,135 in the first pass |

## The promises

The brief's five promises are P1 to P5.

| Promise | How it was checked | Count |
|---|---|---:|
| P1: an acknowledged commit lasts, later reads of the primary see it, and no version is given twice | Each commit against the final state; each read of a primary against earlier replies | 5,771,278 commits; 207,107 reads |
| P2: a read is exactly one version, with one commit time and root hash | Every read against the model, on slices too | 1,677,496 reads; 45 million records |
| P3: versions never go back under one restore id, and an id has a cause | Each node's reads in order of time | 312 new ids |
| P4: a delta applies only to its base, and a snapshot has a cause | Old disks, restores and delta files; contents afterwards | 138,165 deltas; 230 snapshots |
| P5: followers lag, and are never wrong | Reads while cut off, after restarts and during transfers | 6,843 statuses in a transfer |
| P6: an old or empty disk answers `LOADING` or `FENCED` | No read after it may be older under the same id | 131 such disks |
| P7: no follower stops commits | Commits go on after each storm. **The bounds on disk and memory were not checked.** | |
| P8: a group loses nothing with a minority lost, emptied, rolled back or cloned | As P1 and P2 | 6 runs; 39 takeovers; 47 switchovers |
| Resending | A repeat gets the first version, and counters count once | 41,612 resends; 295,488 contended writes |
| Conditions and order | Chains of conditional commits; `WATCH` and `IFUNWRITTEN` around each kind of write | 62,038 probes |
| Waiting | A wait returns only on a history with that version, and `ABANDONED` has a cause | 361,092 waits |
| Pins, exports and `CHANGES` | Against the model | 156,832; 87; 165,492 |
| Damage, and a full or failed disk | No wrong read, and the node gets in step by itself | 31; 92 faults |
| Lag | `in_step` and `lag_ms` against the times of replies | 181,228 statuses |
| Revocations and slices' definitions last | Compared after each storm | 33; 170 |
| Abandoned commits are saved | Each file against the model | 43 files |
| **Forwarding:** at most once, and as on the primary | Half of the writers' connections went to followers, ships too | 1,330,318 commits |
| Never after `OFFLINE`, or beyond the token | Each such write had a key of its own, looked for at the end | 22,891; 1,405 refusals |
| **A read sees its connection's write,** and does not go back | `READ`, `GET`, `RANGE`, a transaction, `PIN` and `CHANGES` | 112,671 reads |
| **`LATEST`** is the primary's answer | Exact, and no older than any commit acknowledged before it was sent | 76,495 through followers |
| **`ATLEAST`** reads only a history with that version and epoch | Carried between all nodes; each answer must descend from the earlier read | 106,758; 8,384 false epochs refused |
| **`UNPIN`** ends one pin | Two pins, taken off one by one; no other client's pin may end early | 8,750 |
| **Rotation** costs no commit, snapshot or restore id, and all end on one key | Under all other faults; about a third of the commands met a kill or a power loss | 49 of 63 went through |
| A follower that has heard refuses the old key | It was pointed at a thief with the primary's disk | 8 |
| **Encrypted files** open only whole and with their key | Each backup was tried with no key, another key, and a changed bit or a cut; restores and archives used them | 17 backups |
| **An upgrade** from 0.5.0, and **the way back** | Node by node under load and faults; back as the manual says | 24; 21 nodes |

Two things that the manual allows were seen. A member took a new restore id after its clone had run, 6 times. And a pair's replaced primary said `fenced` until it heard of its successor.

### Errors of the checker

Each of these was reported as a breach, and traced to the recorder or the checker. The first three came in one split among three primaries.

| Report | Cause |
|---|---|
| 67 saved records were wrong | Each was the value of a commit whose reply was lost, and that no read had met. |
| `ATLEAST` said `ABANDONED` of a rival primary's higher version, 3 times | Its epoch shows that no history from that node can hold it. The operator later chose the rival, as the promise allows. |
| `IFUNWRITTEN` was undecided | The client had moved to a rival primary. On a175f3fb it happened 7 times more, for versions that a promotion had abandoned. |
| First pass: 31,623 commits were lost | A restore's jump had several epochs, and the recorder took the last for the fork. |
| First pass: a backup lacked the last commit; a ship wrote beyond its token; pins ended early | A client had not stopped; the ship had been given another token; a third `UNPIN` ended another client's pin. |

## The simulator

20,323 new seeds ran, from 930000000 in each kind: 5,000 of `cluster`, 3,500 of `group`, 3,323 of `slices`, 3,000 each of `starts` and `store`, 2,000 of `returns` and 500 of `ships`. Six failed.

Four were gaps of the auditor at stated limits, as a second reader agreed. It now allows for both cases, and those seeds pass. None of the six shows a broken promise.

| Seeds | Cause |
|---|---|
| `cluster` 930000084 and 930002786, `returns` 930000387 | A single primary is rolled back with its witness. The scenario stops the clients, since any commit would begin another history. But after a rotation each start makes an empty commit, and followers take it. So a rotated primary reaches that limit with no client, which `docs/internals/limits.md` now says. Only after such a rollback, and until the restore that follows, a new version may now have earlier content of its own history. |
| `cluster` 930003102 | A machine's clock still stood still after it was wiped, and it rightly took a new restore id. The auditor forgot the freeze at a wipe. It now counts the part that is still to come. |
| `returns` 930001280 | It passed the runner's limit of 120 s on the overloaded machine. Alone it passes in 42 s. |
| `ships` 930000342 | **It still fails.** Every node was right and current, but the idle primary had 11 kB of spools, still there after three hours. They are one file of [kept steps](kept-steps.md), which have no limit of age and are weighed again only as more come. Two more rounds of commits removed it. So it is no leak, and the check, which wants no bytes at all, is stricter than the design. The check is unchanged. |

The first pass ran 2,100 other seeds, and none failed. Seed 1302 of `starts` passes, and it does on e041facc, 28cc8cd0 and 10c3d184 too, so its failure could not be repeated.
Seed 20331, which had the same report, fails on 10c3d184, and [was fixed](bugs/rotated_primary_fences_its_successor.md).

## The rest

| Check | Result |
|---|---|
| Fuzzers | All 115 targets ran for 30 s each, with 7.4 million inputs and no failure. The first pass gave 48 of them, for new and changed parsers, 40 s each. |
| Golden files | Five new formats had none: an inbox that is a ring, chunks of stored leaves and of a blind delta, the saved jumps, and a token that writes. They are now in `tests/golden/0.6.0`. |
| A fresh clone | `make demo` passed, and the README's example gave the replies that it names. `make test` was not part of this check. |

### The shortened guarantees

`docs/guarantees.md` was compared with that of 0.5.0. One promise is narrower: P3 allows a new restore id after `key rotate --abandon`. These had been lost or overstated, and are mended:

- P8 no longer said how members count, or that a pair's takeover suspends it.
- P2 gave a slice the root hash of the whole database.
- A pair's primary without its standby serves reads that may lag.
- A restored primary knows the revocations of its backup and its state directory.
- The longest test ran on 0.4.0, and not on this code.
- A node that has not heard of a rotation obeys the old key. That limit is new.

The other limits that left the page are in `docs/internals/limits.md`, but for the 3 MB by which a follower's disk grew in that test.

## Not checked

- Anything at the real size or rate, or over links with delay; the bounds on memory and disk; budgets.
- Passwords, users, TLS, `SCAN`, Sentinel, stock clients, `import`, `diff`, `give-up`, damaged logs, the library and the package.
- That a relay cannot read or forge a forwarded request, and that a revoked token gets nothing. The project's own tests try both.
- `--new-root`, `--abandon`, a rotation with a member down, and images that hold memory.
- 1,397 refusals of forwarded commits near a promotion or a restore, since the checker cannot tell which primary gave them.
- Five members, and values of 16 MiB, ran only in the first pass.
