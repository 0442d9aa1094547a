# The promises of 0.4.0, checked against a record

The project's own checker shares its authors' blind spots. So a model that wrote none of the code listed the promises of the brief and the manual,
recorded what clients sent and got back while nodes failed, and checked that record with a separate program. The list is model-listed.

It found one bug, which is fixed: [an archive's points could be out of order](bugs/archive_points_out_of_order.md), so that an undo deleted good keys.
No run showed a wrong read, or lost a commit that the guarantees say is kept.

## Method

A run has eight real processes: one to three members, relays, a follower on a disk of 3,000 operations a second, and two ships whose slices keep changing.
An archiver and a follower with a revoked token run beside them. The other disks are ext4 images, caches are 3 to 128 MB for about 50 MB of data, and nftables cuts links.

| Clients | What they send |
|---|---|
| Four writers, each a named user | Chains of conditional commits, by `COMMIT ID`, `MULTI` and HTTP, with resends, range deletes and values of up to 16 MiB |
| A fast writer | Small edits: steeply skewed, around a moving hot spot, and scattered, by turns |
| Three that contend for a few keys | `INCR`, `DECRBY`, `APPEND`, `GETSET`, `SETNX`, `MSETNX`, `GETDEL`, `WATCH`, `IFUNWRITTEN` and mixed transactions |
| A reader on each node, and some that roam | `READ`, `RANGE`, `CHANGES`, pins, waits, status, HTTP, `MGET` with `LASTREAD`, `KEYS`, `SCAN` across restarts, and requests beyond a user's rights |

A commit's content follows from its number, so the checker rebuilds every version, abandoned ones too, and compares each read with it. The load changes every 3 s.

Up to four faults run at once: kills, stops, pauses, power losses of one node or all, partitions, absences of 70 s, and disks that are full, hung, failed,
rotted, old or empty. Volumes are rolled back, and members are cloned while they run. An operator takes over, switches over, promotes, restores, compacts and carries delta files.
Only one member at a time is rolled back, emptied, damaged, cloned or passed over, since the guarantees go no further.

## Runs

Three ran at once on eight cores that other work shared. So the mean rates, which include outages and idle spells, are far below 15,000 commits a second.

| Commit | Primary | Seconds | Commits | Mean rate | Best second | Reads checked |
|---|---|---:|---:|---:|---:|---:|
| 5eec4098 | Single | 438 | 1,458,263 | 3,326 | 20,210 | 117,246 |
| | Pair | 449 | 992,434 | 2,207 | 18,262 | 109,370 |
| | Three with etcd | 429 | 733,935 | 1,708 | 15,980 | 109,953 |
| 47b939c5 | Single | 496 | 1,500,820 | 3,023 | 21,840 | 142,701 |
| | Pair | 489 | 768,417 | 1,568 | 19,434 | 127,537 |
| | Three with etcd | 494 | 740,262 | 1,496 | 16,789 | 116,363 |
| | Single, with wrong clocks, its own disk damaged and pages of 16 KiB | 413 | 845,590 | 2,045 | 19,562 | 110,988 |
| | Three without etcd, with wrong clocks | 417 | 725,180 | 1,736 | 12,688 | 96,171 |
| | Single, with twice the keys, one ship and fewer kinds of fault | 408 | 1,368,032 | 3,349 | 24,423 | 107,019 |

Together they had 31 jumps, 43 ordered takeovers, 17 clones, about 15,000 blind steps, 84 restores of the archive and 62 undos. The checker passed seven. In one of the others a member exited with 1
because its disk failed while it was starting, which is right. The other is the wrong clock [below](#odd-but-no-breach).

Twelve earlier runs found the bug, and showed where the checker had to allow for limits that the manual states.

## Results

"Held" means that the record tried the promise and shows no breach. "Not checked" means by this record; [Testing](../docs/internals/testing.md#what-checks-each-promise) says what else does.

| Group | Promise | Result |
|---|---|---|
| The brief | An acknowledged commit survives any crash or restart, and has a version of its own (P1). | Held |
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
| | Five members, changes of members, Sentinel's requests, an old or empty etcd | Not checked. etcd was only paused. |
| Slices | A ship answers exactly within its ranges and `OUTSIDE` beyond them, and serves the old slice until the new one is whole. | Held |
| | It is sent no outside value, and no crash, takeover or promotion takes it back to an older definition. | Held. Values just outside the ranges were in the primary's disk image, and in no ship's. |
| | `slice remove`, `--convert-to` | Not checked |
| The archive | It survives crashes and a full disk, and follows a new history. `restore --at` gives exactly that point. | Held since the fix |
| | `diff --at --until` and `import` undo the window, and leave later writes alone. | Held since the fix |
| Disks | A follower on an old or empty disk loads until it has caught up, and such a single primary serves nothing (P6). | Held |
| | Damaged bytes are never served, and are mended. A full disk serves reads, and resumes by itself. | Held |
| Operators | `promote` takes what reachable followers have. A primary's `restore` without `--force` abandons nothing. A replaced primary is fenced once reached. | Held. One that was cut off acknowledged commits until then, as stated |
| | Backups, delta files and `compact` keep the exact version. Once faults end, every node converges and passes `verify`. | Held |
| | The file of abandoned records, `give-up`, resumed imports, upgrades, the package, several regions, budgets | Not checked |
| Monitoring | `in_step` never understates lag, and `/readyz` is 200 while a follower answers reads. | Held. Metrics and the fleet page: not checked |
| Security | A revoked token gets nothing, from any source, and a client without a password reads nothing. | Held |
| The rest | TLS, web pages, limits on size and memory, bad input, the library | Not checked |

## The checker can fail

One entry of a record was changed at a time, and the checker named a breach for all eleven: a wrong value, a wrong `CHANGES`, an old state shown again, a wrong version,
a lost commit, half a step, a lost `INCR`, a lost `APPEND`, an answer from outside a slice, a user let through, and a wrong point of the archive.

## Odd, but no breach

- A follower on the slow disk, with a tiny cache and starved cores, fell 100 s behind. It kept applying queued steps at about 1,000 commits a second, and asked for no delta, though a
  snapshot later took under 4 s. In another run it logged for 55 s that it was moving to a later history before it did. Both were before 47b939c5, and neither was traced.
- After the primary's clock went back 400 days, `--at TIME` chose the newest point, since that was "not later". It says which it chose. The manual now advises a version then.
- A follower whose voucher a jump has dropped takes a new restore id at each later jump too, until it restarts.

## Promises that shrank since 0.3.0

Beyond [the price of the quorum rules](what-the-quorum-rules-cost.md), only "every read reports its version" did. `GET` and its kin report it through `LASTREAD`, and a read between
a transaction's writes has none. 0.3.0 refused both. A follower still refuses the first without `--plain-reads`.

The page of guarantees claimed more than other pages did about a slice's root, a pair's passed-over primary, `IFUNWRITTEN` after a delete, a lost witness and a store that cannot be opened. It
now states those limits. It still leaves two to other pages: an offline relay feeds a revoked token, and a relay's false report can cost a restore id.
