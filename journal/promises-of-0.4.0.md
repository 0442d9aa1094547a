# The promises of 0.4.0, checked against a record

The project's own checker shares its authors' blind spots. So models that wrote none of the code listed the promises of the requirements and the manual,
recorded what clients sent and got back while nodes failed, and checked that record with a separate program. The list is model-listed.

No run showed a wrong read, or lost a commit that the guarantees say is kept. The last runs are of 8df53bb4. An earlier record found one bug, which is fixed:
[an archive's points could be out of order](bugs/archive_points_out_of_order.md), so that an undo deleted good keys.

## Method

A run has four to nine real nodes: one to five members, relays, followers, and ships whose slices keep changing. An archiver and a follower with a revoked token run beside them.
Some runs have a follower on a disk of 3,000 operations a second, and one that is converted from slice to slice, with crashes on the way.
The other disks are ext4 images, caches are 1 to 128 MB for up to about 100 MB of data, and nftables cuts links.

| Clients | What they send |
|---|---|
| Four writers, each a named user | Chains of conditional commits, by `COMMIT ID`, `MULTI` and HTTP, with resends, range deletes and values of up to 16 MiB |
| A fast writer | Small edits: steeply skewed, around a moving hot spot, and scattered, by turns |
| Three that contend for a few keys | `INCR`, `DECRBY`, `APPEND`, `GETSET`, `SETNX`, `MSETNX`, `GETDEL`, `WATCH`, `IFUNWRITTEN` and mixed transactions |
| A reader on each node, and some that roam | `READ`, `RANGE`, `CHANGES`, pins, waits, status, HTTP, `MGET` with `LASTREAD`, `KEYS`, `SCAN` across restarts, and requests beyond a user's rights |

A commit's content follows from its number, so the checker rebuilds every version, abandoned ones too, and compares each read with it. The load changes every 3 s.
In a **scattered** run, most fast commits change three random keys, followers have caches of 1 to 6 MB, and their files are dropped from the kernel's cache.

Up to four faults run at once: kills, stops, pauses, power losses of one node or all, partitions, absences of 70 s, deleted witnesses, and disks that are full, hung, failed,
rotted, old or empty. Volumes are rolled back, members are cloned while they run, and etcd is paused or emptied. An operator takes over, switches over, promotes, restores, compacts and
carries delta files. Only one member at a time, or two of five, is rolled back, emptied, damaged, cloned or passed over, since the guarantees go no further.

## Runs

Two or three ran at once on a machine that other work overloaded, and those after 3bc66ca3 shared four cores. So the mean rates, which include outages and idle spells,
are far below 15,000 commits a second. The code of 3335eae0 adds only stacked patches to 3bc66ca3, and that of 8df53bb4 only a limit on widening a shared delta.
A **counted** run used a build with [line counters](#what-the-runs-reached).

| Commit | Primary | Seconds | Commits | Mean rate | Best second | Reads checked |
|---|---|---:|---:|---:|---:|---:|
| 8df53bb4 | Single, scattered, TLS | 129 | 196,834 | 1,523 | 6,122 | 24,153 |
| | Single, counted | 108 | 369,558 | 3,421 | 16,430 | 22,467 |
| | Pair | 82 | 209,677 | 2,554 | 9,966 | 17,273 |
| | Three with etcd | 92 | 229,634 | 2,492 | 15,779 | 24,249 |
| 3335eae0 | Single, scattered, TLS | 174 | 206,896 | 1,186 | 5,839 | 31,234 |
| | Single, scattered, counted | 179 | 265,608 | 1,482 | 10,299 | 31,175 |
| | Single, scattered, only stops, crashes and pauses | 128 | 206,535 | 1,612 | 10,974 | 24,273 |
| | Pair, scattered, TLS | 124 | 67,522 | 542 | 3,290 | 22,450 |
| | Three without etcd, scattered | 123 | 44,740 | 361 | 2,916 | 26,632 |
| | Five with etcd, scattered | 116 | 173,066 | 1,490 | 6,732 | 30,114 |
| 3bc66ca3 | Single, TLS | 209 | 403,125 | 1,927 | 11,070 | 60,738 |
| | Single, scattered | 232 | 535,797 | 2,307 | 14,125 | 70,086 |
| | Single, scattered, no faults | 72 | 63,133 | 873 | 3,503 | 37,577 |
| | Single, only stops and partitions | 109 | 230,268 | 2,111 | 13,175 | 18,755 |
| | Single, scattered, counted | 169 | 49,155 | 290 | 4,226 | 45,504 |
| | Single, counted, followers on one core each | 102 | 512,300 | 5,019 | 23,804 | 27,965 |
| | Pair, TLS | 215 | 189,392 | 879 | 17,202 | 40,317 |
| | Three without etcd | 179 | 281,748 | 1,572 | 8,620 | 67,321 |
| | Three with etcd, counted | 129 | 169,071 | 1,309 | 8,991 | 42,219 |
| | Five with etcd | 213 | 284,387 | 1,333 | 11,802 | 60,504 |
| | Five without etcd | 139 | 121,656 | 874 | 9,593 | 16,334 |

Together they had 4.8 million commits and 741,000 checked reads. There were over 170 kills and 220 power losses, 14 jumps, 14 ordered takeovers, 12 clones, 34 removed slices,
59 restores of the archive and about 15,000 blind steps. The checker passed 18, and [flagged three](#what-was-flagged).

The library ran apart, with eight threads of conditional commits with IDs, and a reader of views. It had 161,792 commits through 94 kills, power losses and full or failed disks at 3bc66ca3, and 120,717
through 44 at 3335eae0. Two counted runs at 3bc66ca3 made 107,494 commits of 40 kB through 54 faults, on tight disks of about 1.3 GB.

Nine earlier runs of 5eec4098 and 47b939c5 had 9.1 million commits. Only they had wrong clocks, or pages of 16 KiB.

### What the runs reached

The counted runs executed 150 of the 154 lines with code that changed from ee2f5931 to 3bc66ca3, and 225 of the 230 of 3335eae0. The parsing of options was not counted. All 8 of 8df53bb4 ran, but its limit was tried only three times.
Followers stacked about 487,000 patches unread and tried 104,000 folds, among kills, power losses and rot. Steps waited in a file behind a long body, and the cleaner worked on a tight disk with ample room.

No counted run reached a cleaner's pass that stacks alone begin, the stacking of a patch on a damaged leaf, a page that lies in free space, an unreadable file of steps, or a hole in a log that hides the start of an epoch.
The ordinary faults were not enough: the steps behind a long body needed followers on one core that were paused again and again.

## Results

"Held" means that the record tried the promise and shows no breach. "Not checked" means by this record; [Testing](../docs/internals/testing.md#what-checks-each-promise) says what else does.

| Group | Promise | Result |
|---|---|---|
| The requirements | An acknowledged commit survives any crash or restart, and has a version of its own (P1). | Held |
| | A read is exactly one committed version, and reports it. A version has one root and one time (P2). | Held |
| | Versions never go back under one restore id, and an id never returns (P3). | Held, but for the stated limit of a follower's rolled-back volume |
| | A delta applies only to its base. An abandoned version costs a snapshot; a crash or an absence does not (P4). | Held |
| | A follower is never wrong, serves without a link, and is unharmed by a crash in mid-apply (P5). | Held |
| | No follower stops commits, or makes the primary grow without bound (P7). | Commits went on. The bound, 300 followers six hours behind and a 40 GB delta: not checked |
| Commits | Operations apply whole and in order. Conditions see every earlier commit. `CONFLICT` and `NOSPACE` change nothing. | Held |
| | Versions follow the order in time, and a read sees its connection's commits. | Held |
| | An `ID` never applies twice, and a repeat gets the first answer, across crashes and takeovers. | Held. The count of 13,600,000: not checked |
| Reads | `RANGE`, `CHANGES`, `BLOCK`, `WAITVERSION` and `ABANDONED` mean what the manual says, over HTTP too. | Held |
| | `AT` reads the pinned version for as long as was asked. An export is one version. | Held. Pins ended early only at a restart or on a full disk, as stated |
| Redis's requests | Each write is one durable commit. `MULTI` is atomic, and `WATCH` loses no update. | Held |
| | Plain reads are those of the version in `LASTREAD`. `SCAN` misses no key, across restarts too. | Held |
| | Replies equal Redis 7's in every corner, and stock clients work. | Not checked |
| Users | A request beyond a user's keys or rights is refused and changes nothing. `SCAN` hides other keys. A reload holds on open connections. | Held |
| Pairs and groups | No acknowledged commit is lost with one member, its disk, its rollback or its clone, and no two acknowledge conflicting ones (P8). | Held |
| | A takeover loses nothing, keeps IDs, and costs no follower a snapshot or a restore id. | Held |
| | After `ROLE` says `master`, no read is stale. Commits resume by themselves when members return. | Held |
| | Five members lose nothing with two disks, and a removed member can join again. An empty etcd costs no commit. Every member names the primary to a Sentinel client. | Held. An etcd from an old backup: not checked |
| | A full standby leaves no commit unanswered. | Held |
| Slices | A ship answers exactly within its ranges and `OUTSIDE` beyond them, and serves the old slice until the new one is whole. | Held |
| | It is sent no outside value, and no crash, takeover or promotion takes it back to an older definition. | Held. Values just outside the ranges were in the primary's disk image, and in no ship's. |
| | After `slice remove` a ship gets nothing more, and keeps what it has. | Held |
| | `--convert-to` gives exactly the new slice, or everything, across crashes. Without it a wrong token is refused and costs no data. | Held |
| The archive | It survives crashes and a full disk, and follows a new history. `restore --at` gives exactly that point. | Held since the fix |
| | `diff --at --until` and `import` undo the window, and leave later writes alone. | Held since the fix |
| Disks | A follower on an old or empty disk loads until it has caught up, and such a single primary serves nothing (P6). | Held |
| | Damaged bytes are never served, and are mended. A full disk serves reads, and resumes by itself. | Held |
| | A deleted witness is put back, and its node goes on after a restart. A hole in the log before a skip is mended. Data from before a restore brings back no restore id. | Held |
| Operators | `promote` takes what reachable followers have. A primary's `restore` without `--force` abandons nothing. A replaced primary is fenced once reached. | Held. One that was cut off acknowledged commits until then, as stated |
| | Backups, delta files and `compact` keep the exact version. Once faults end, every node converges and passes `verify`. | Held |
| | The file of abandoned records, `give-up`, resumed imports, upgrades, the package, several regions, budgets | Not checked |
| Monitoring | `in_step` never understates lag, and `/readyz` is 200 while a follower answers reads. | Held. Metrics and the fleet page: not checked |
| Security | A revoked token gets nothing, from any source, and a client without a password reads nothing. | Held |
| | With a certificate neither port serves data in the clear, and SIGHUP loads a new one. | Held. Versions of TLS and wrong host names: not checked |
| The library | A commit is atomic and durable, a repeated ID gets the first version, and a `View` is one exact version. Commits resume with room, or after reopening. | Held. An older copy of its directory: not checked |
| The rest | Web pages, limits on size and memory, bad input | Not checked |

## The checker can fail

One entry of a record was changed at a time, and the checker named a breach for all thirteen: a wrong value, a wrong `CHANGES`, an old state shown again, a wrong version,
a lost commit, half a step, a lost `INCR`, a lost `APPEND`, an answer from outside a slice, a user let through, a wrong point of the archive, a wrong key after `--convert-to`, and a removed slice that was fed.
The library's checker named a wrong value, a wrong version and a lost commit.

On one record the lost `INCR` passed. It had been given the count of one that timed out, which is a legal history. It now gets an acknowledged count.

## What was flagged

| Runs | Flag | Why it is no breach |
|---|---|---|
| Scattered, at 3bc66ca3 | After 45 s with load and no fault, two followers were still 7 and 9 s behind. | Followers may lag. The driver restarted both and emptied one, and all converged. |
| Two counted ones | One stop ended in SIGSEGV, and one hung. | Both were in the saving of line counters, which a timer and the exit did at once: one wrote to a null stream, and the other logged the counters' errors. The ordinary build had no such stop in over 200. |
| The library | While its disk had failed, some reads, commits and two openings threw `kCorrupt`. | A page that cannot be read counts as damaged, as on a node. Later openings had every commit. |

## Odd, but no breach

- A follower with a 2 MB cache for 100 MB, on the slow disk, applies scattered changes at a few hundred commits a second. It keeps to its queued steps and is sent no delta, though a snapshot takes 2 s.
  At 0acdaf26, and on a draft of the stacked patches, it was still behind 90 s after the load had stopped. At 3bc66ca3 it needed about 50 s. Each is one run, and later code did not run on that disk.
- `compact` twice exited with 3 on a member that had just been stopped or killed, since its data lacked a version that it once had. It says to start the member and stop it cleanly. Both members went on.
- The library's message for `kCorrupt` advises reading from another node, though it has none.
- In the earlier runs, after the primary's clock went back 400 days, `--at TIME` chose the newest point, since that was "not later". The manual now advises a version then.
- Also in those, a follower whose voucher a jump had dropped took a new restore id at each later jump too, until it restarted.

## Promises that shrank since 0.3.0

Beyond [the price of the quorum rules](what-the-quorum-rules-cost.md), only "every read reports its version" did. `GET` and its kin report it through `LASTREAD`, and a read between
a transaction's writes has none. 0.3.0 refused both. A follower still refuses the first without `--plain-reads`.

The page of guarantees claimed more than other pages did about a slice's root, a pair's passed-over primary, `IFUNWRITTEN` after a delete, a lost witness and a store that cannot be opened. It
now states those limits. It still leaves two to other pages: an offline relay feeds a revoked token, and a relay's false report can cost a restore id.
