# Simulating the whole fleet

The promises must hold under faults that real processes meet too rarely to test. So the production nodes run on one
thread, over simulated disks and links, from a seed. [docs/internals/testing.md](../docs/internals/testing.md) has what it does today.

## Knowing the right answer

After a crash a client does not know which of its commits took effect, and a restore makes the history branch. I
considered three ways to say what a version must hold.

| Way | Verdict |
|---|---|
| Predict each commit's version | Ties the model to how versions are given out, and fails at the first commit in doubt. |
| Search the possible outcomes, as a linearizability checker does | Too slow to do after every task. |
| Each commit writes its own number under one key, and the model keeps a tree of contents | Chosen. A snapshot names its own content, in one read. |

The tree is right only if no commit fails while its successor succeeds. Where a fault can cause that, each commit carries
a condition on the marker. Other runs send plain commits.

## Whole tasks, or tasks that interleave

| Version | How it runs | Result |
|---|---|---|
| 597f8d6 | Each task runs to its end, and only their order varies. | 12,000 seeds at daef47f found one kind of bug, a stall. |
| 0f82609 | Each task is a fiber. It waits at disk calls, and can lose its turn at any lock. | The next 15,000 seeds found three more, one of them a broken promise. |

So few failures in new code made me distrust the first version. It could not see a version shown during its own sync, or
crash with two operations under way. The linker now sends `pthread_mutex_lock`, the rwlock calls and `sched_yield` to the
scheduler, so production code needs no hooks. Running other tasks inside a disk call, with no fibers, was simpler, but
deadlocks at the first lock that is held. I did not check whether those three bugs need interleaving; the last planted
bug below does.

A seed takes 0.1 to 0.2 s of one core on a busy machine. The profile is flat: two fifths is Tidemark and the model, and the rest is allocation,
copying, OpenSSL and zstd. A hash stands in for Ed25519.

## Bugs that it found

| Found by | Bug | Fixed in |
|---|---|---|
| Store seed 2 | A failed condition on a binary key ended the process: fmt 9's debug format aborts on bytes that are not UTF-8. | d779837 |
| Snapshot crash sweep | A torn first write left a data file that the next start refused as a stranger's. | 0f752b9 |
| Long-reader scenario | The file stayed at 1.95 times its live pages, because free places lay in runs too short to give back. | 73c1864 |
| Seeds 2512, 3975 | One corrupted frame left a follower waiting for ever on a live link. | 50ed114 |
| Seed 4029 | A follower changed history unreported, when a power loss left its witness on the common part. | e7e45f2 |
| Seed 3558 | Damage at one key in both the base and the staged pages made every resumed transfer fail. | e7e45f2 |
| Seed 7474 | A failed write while mending a twin page ended the process. | 8631394 |
| Seed 26386 | A promotion lost acknowledged commits. The successor held part of a version that only the dead primary had, so its peer sent nothing. | db3021a, ea1e6c9 |
| Seed 100865 | A full copy-on-write disk at start-up was reported as a failing one. | 75e6040 |
| Seed 112725 | `--sync-followers 2` acknowledged with one copy: a follower that had lost its witness counted under two ids. | 2e7bd70 |
| Seed 142587 | Writes that failed part way could destroy all three slots of the witness. | 5b32d64 |
| Fuzzing | A log record, a header, a page or a staging note with a sound checksum and impossible numbers ended the process. | 8631394, 5b32d64, 153c586, 749a597 |

A seed's number holds only for the commit at which it ran.

About as many failures were the model's. It forgot that a restore lifts the need to catch up, that a commit can take
effect after an I/O error, that a first snapshot lost in a crash must be taken again, and that a copy of a running
directory can hold a version that was never durable. The excuse for that last one was at first too wide: it covered any
machine that had ever had an old disk. It now covers only a primary's unsynced copy, until the next restore.

## Planted bugs

Each was planted alone in a scratch copy, and seeds ran from 0. The table gives the first seed that failed. "None" means
none of 2,000, and a dash means that the store run does not contain that code.

| Bug | Cluster, at 0f82609 | Cluster, at e1e7a14 | Store, at e1e7a14 | How it showed |
|---|---:|---:|---:|---|
| The log is not synced | 0 | 0 | 0 | Damage with no cause |
| Pages are not synced before the header | 0 | 0 | 0 | Damage with no cause |
| A place is freed one version early | 1 | 2 | 3 | Damage with no cause |
| The swap comes before the sync | 22 | 20 | 0 | A version went back |
| Neither base nor root is checked | 216 | 134 | - | A wrong scan |
| A follower ignores its witness | 128 | 125 | - | A version went back |
| A primary ignores its witness | 11 | 3 | - | A version went back |
| A new log file's directory is not synced | 8 | 14 | 3 | A fenced primary |
| A failed sync is tried again | 1,632 | 56 | 8 | A version went back |
| Recovery trusts the page cache | 1,783 | 191 | 66 | A version went back |
| A page's hash is not checked on load | 101 | 23 | 33 | A wrong scan |
| A merge leaves no stamp | 12 | 2 | none | A needless snapshot |
| Staging is noted before its pages are synced | 312 | 41 | - | Damage with no cause |
| Acknowledgements do not wait for followers | 245 | 2 | - | Too few copies |
| An abandoned version is not reported | 3 | 1 | - | History changed unreported |
| A sync claims records appended while it ran | 21 | 143 | none | Damage with no cause |

All 16 were caught both times, but three of them only once or twice in 2,000 seeds at first. So failed writes now aim at
syncs and are followed by a restart and then a power loss, and each acknowledgement is checked against what followers
hold. The 60 cluster seeds of the quick set would catch 12 of the 16, so a change to the protocol needs a few thousand.

Line coverage of the store, transfer, history, replica, fleet and node code was 95% after 3,000 cluster seeds. The gaps
led to new faults in e1e7a14, among them overwrites that find the disk full, which found seeds 100865 and 142587.

## Long runs

The cluster runs used 16 processes at low priority, on 32 busy cores. Each run of 100,000 had about 42 million commits,
620,000 power losses and 16,000 promotions, and checked about 12 million reads.

| Kind | Commit | Seeds | Time | Failures |
|---|---|---|---:|---|
| Store | Before 597f8d6 | 10,000 to 109,999 | 167 s, on 5 processes | None |
| Cluster | ea72d2b | 3,000 to 42,999 | 689 s, on 10 processes | Seed 26386 |
| Cluster | e1e7a14 | 100,000 to 199,999 | 1,042 s | 40: 35 like seed 100865, 3 like 112725, seed 142587, and one of the model's |
| Cluster | 326aa3b | 200,000 to 299,999 | 1,019 s | One, the model's: it rotted the mark of a data file that had no header yet, and expected the node to overwrite that file |
| Store | 2e14c83 | 200,000 to 299,999 | 70 s, on 12 processes | None |
| Cluster | dbaf9f0 | 400,000 to 499,999 | 642 s, on 18 processes | Seed 483077 did not settle within two minutes |
| Cluster | dd69784 | 1,000,000 to 1,099,999 | | Seed 1016466: see [witness-and-restore-ids.md](witness-and-restore-ids.md) |
| Cluster | dd69784 | A later sweep | | Seed 1257025: the same page |
| Cluster | 5e8a717 | From 2,000,000, stopped early | | Seed 2015272 did not settle within two minutes |
| Cluster | 7a07592 | 6,000,000 to 6,099,999 | 825 s | Seed 6040538: a relay whose first witness write failed kept id 0, and then followed itself (96bffec) |
| Cluster | 96bffec | 7,000,000 to 7,099,999, and 8,000,000 to 8,299,999 | | None |
| Cluster | 3c2ad13 | 9,000,000 to 9,099,999 | | Seed 9057418, the check's: see [below](#when-stalls-end) |
| Cluster | 30f0a9d | 9,100,000 to 9,199,999 | 1,393 s | Seed 9155923: a follower asked again with no pause for each body that a damaged primary gave up (76ec5d9) |
| Cluster | With that fix and e299c38 | 9,200,000 to 9,249,999 | 676 s | None |
| Cluster | 385c683 | 10,000,000 to 10,099,999 | 1,734 s | Seed 10016007: two empty subtrees with one hash made a follower refuse a sound delta (f099c75) |
| Cluster | 9078ad4 | 12,000,000 to 12,099,999 | | Seed 12091056, the check's: see [below](#when-stalls-end) |
| Cluster | 204452b | 13,000,000 to 13,099,999 | | None |
| Cluster | a259ad6 | 14,000,000 to 14,099,999 | | None |

Seed 483077 gave no wrong answer. It drew 512-byte chunks, 6,661 keys, and stalls of up to 370 ms on 2% of the waits for
a thread. Stalls go on after the other faults end, so its deltas moved at about 9 KB/s. With a longer limit it ends exact
after 199 simulated seconds, and with the stalls ended too, after 10.

Seed 316766, at 0086dd7, was the simulator's own fault. A primary crashed inside a commit on the caller's thread, crashes were looked
for only after tasks, and the next fault met a halted disk (7d8b871).

Seed 2015272 looked like 483077, but the fault was the system's. A free encoder went to whichever follower had joined first, so two
that had just been served went ahead of one that had waited 64 s. It now goes to the one that has waited longest. That changes the
seed's faults, so its passing proves nothing; with the new order applied only after its last fault, it settled in 113 s.

## When stalls end

In seed 483077 the source was the slow part: it took 83 and 88 s to encode two bodies of 860 KB, at four hand-offs between
threads for each chunk. The simulator charges every task a wait, 5 ms on average in that seed. A real hand-off takes
microseconds, and a real chunk is hundreds of times larger.

| Way | Verdict |
|---|---|
| Pack on the loop, which halves the hand-offs | Tried in a scratch copy: 164 s, still over the limit, and it would block the real loop. |
| Encode many chunks in one hand-off | It would never run with real chunks, and would take the small windows out of the simulation. |
| Raise the limit, or end stalls with the other faults | Lets through a fleet that hangs or starts over under stalls. |
| **End stalls after one minute, only if each follower that is behind has gained ground in every ten seconds of its second half** | Kept, with the same two minutes. The first version (9ecb4cb) asked it of any one follower, which could have hidden another that hung. |

That rule failed a sound fleet when a change gave seed 483077 other faults. Three followers resumed from a source with one turn, and the third waited 45 s for it, as it should.
A follower is now also excused while it has no body, and as many others gain on bodies from its source as that has turns. The two minutes stand.

The second version (0f6a898) asked for gains from the start, and failed 5 of 200 runs with that seed's settings. Their spool budget is
4 KB, and a body that is short of space waits 20 s for a follower that shared it and left. That wait is meant, so the first 30 s are
not judged; then none of 1,000 failed.

So the check was wrong: it kept a fault going that has no bound on its cost, and asked for a fixed time. A run that hangs,
or repeats a transfer, still meets the stalls to the end. Any change to the code changes what the seed does, so
`LongStalls` sets up both cases directly.

Seed 9057418 met the same fixed limit in its first load, which waited for `--sync-followers 2`. Bytes arrived in every 2 s and nothing was
repeated, so that wait got the same rule (30f0a9d). A review with planted bugs showed that it was then **less strict**: with no follower behind,
the rule held trivially, and the stalls ended for a primary that made no progress. Of 467 loads with acknowledgements that
livelock under stalls, the old wait failed 223 and the new one 51. Some follower must now gain (e299c38), which fails 223 again. Four
other planted bugs were caught equally by both. A bug that needs stalls, and strikes only after a minute of steady transfer, now escapes.
The wait for commits in `Nemesis::settle` still has a fixed limit.

In seed 12091056 four followers each needed a body of their own, which took over 30 s under stalls, and there was one encoder. The last was
half way through at two minutes. A queued follower gains nothing, so the stalls rightly went on, but its wait is now added to the limit.
My first version (204452b) was again less strict: with a planted hang of 125 s it failed 453 of 800 runs, against 647 before. So the added time
now runs only while every follower that is behind gains (a259ad6). That catches every lasting hang that the old limit did, but a delay that
ends within 110 s now mostly escapes. [history-checker.md](history-checker.md) has the planted bugs.

The added time has since been taken out, so the limit is the two minutes that it was. Of 400 seeds forced to four followers, 8,000 keys, 512-byte chunks and stalls of up to 400 ms, five fail it.
Each was traced, in slices of ten seconds:

| Seeds | Why |
|---|---|
| 67, 135, 339 | Every turn at the encoders was taken for 60 to 110 s, by bodies that gained in every slice. The last follower began when a turn came free, and gained from then on. |
| 374 | A follower waited for its relay, and then for two bodies in a row, at 8 to 15 kB/s. |
| 303 | A commit waited for two followers, which took 91 s over one delta of 2.5 MB. |

None hung, and all are the price of a stall at each of thousands of hand-offs. Unforced, about one seed in 100,000 met the limit so. The same sweep did find a real bug,
in a change that had not landed: see [every-follower-converges.md](every-follower-converges.md).

## Two excuses made narrow

| Check | Was excused | Is excused |
|---|---|---|
| A conflict whose conditions hold | After any I/O error, until a restart | If the primary shows a commit that had failed with an I/O error, and the refused one does not build on it |
| A pin that ends early | In any run with a small budget, a restore, or a fault that allows a snapshot | If that node's old versions were seen to hold more disk than the budget while the pin lived |

With no excuse for conflicts, 10 of 5,860 seeds failed. The two that I traced to their cause had a failed write to the
witness, after which the commit in doubt took effect. Restores and snapshots turned out never to end a pin. A planted bug
that ends pins at half the budget fails seed 364.

## Fuzzing

A checksum stops nearly every changed input at the door. Repairing each format's checksum in a custom mutator would mean
knowing each format twice, so the fuzz programs are linked with a CRC that always holds.

Each of the 23 targets ran for three or four minutes under AddressSanitizer and UBSan. Those that parse bytes alone made
0.2 to 2 million runs, and those that start a store or a node 15,000 to 114,000, which is shallow. Nothing that a client
or a peer can send failed. Every failure was in a node's own files, behind a checksum, and those targets ran clean after
the fixes.

At 399f863 all 23 ran again for two minutes each, on a busy machine, with 12,000 to 1.5 million runs and no failure. `body` now rebuilds
each input with and without spare threads, and requires one result. That comparison missed a real difference, a `kWritten` left pending
across pages, which was found by reading the code.
