# The witness, and who decides the restore id

**Problem.** While a restore id stays the same, a node's versions must never decrease or change history,
whatever is copied over its directory and whenever the power fails. None of this is a matter of speed, so the
options were judged by counter-examples, from reasoning, from the tests in `tests/replica` and from simulation.

## Which epoch a header names

| Option | Result |
|---|---|
| The epoch that is running, with the whole lineage | Rejected on paper. A primary that restarts and commits nothing signs its old version under a new epoch. If a follower that missed this is promoted, the others hold a header that its lineage lacks, and take a snapshot and report a restore for a state that it has. |
| The epoch that made the version, with the lineage up to it (60ba4fc) | Chosen. A state has one header for ever. An epoch is logged with its first commit, so a crash loop does not grow the lineage, and a primary starts on a full disk. |

## Writing the witness without a sync

It is written before every version is shown, so it cannot be a file replaced atomically. Two alternating slots
are not enough: with no sync between writes both are dirty at once, one power loss can tear both, and a primary
without a witness refuses to serve. So there are three, and writes stay in one slot until a background sync
moves them on. After a failed sync they move back, so that the last durable slot is not overwritten.
`Witness.TrailsButSurvivesPowerLossAndFailedSyncs` tries 300 random histories.

The sync was first every 2 s. It is now every 0.5 s (2db5207), which is 2 syncs a second beside a follower's 25.

## The restore id

| Option | What broke it |
|---|---|
| The data decides | On paper: show version 300 under id 0, restore, then copy in an old directory at version 200. It is past the witness, and brings id 0 back. |
| The witness decides (60ba4fc) | Simulation. A follower shows an abandoned version, makes the new branch durable under a new id, and loses power before the witness is written. The witness trails to before the fork, so the data seems to include it, and was relabelled with the old id: another history, unreported. |
| The larger of the two, with ids that only grow (e7e45f2) | Chosen. |

My wrong guess was that a trailing witness can only make a node accept data that is a little old. It can also
hide a fork, and a site's power failure followed by a promotion is exactly when the fork lies in that last half
second. The same hole was open with the data wiped, where no larger id exists to be found. So a follower that is
unsure of its past takes a new id whenever it crosses a jump. That can report a restore that was not needed,
which costs a client one fresh read.

Random ids were the first idea, since a clock can be wrong. But the primary's note of a follower must not be
overwritten by the report of that follower rolled back to before a restore, so ids need an order. An id is the
larger of the last id and the time in microseconds, plus a random 24 bits.

A follower's reports move its note only after it has had its voucher. Otherwise a rolled-back follower that
catches up quickly would overwrite the evidence, and a sound one would be accused by its own reports.

## What the tests found in the first version

- A version learnt from the primary's note was written to the witness without a sync, so a power loss brought
  back the rolled-back state (fixed in 4fe3563).
- A disk error while an empty follower remade its store for another page size escaped from a task (4fe3563).
- From simulation: a write that failed half way tore the live slot, and the next sync moved on past it. Three of
  those destroyed the witness. A slot in doubt is now written again first.
- From simulation: a follower that lost its witness was counted under its old id and its new one, so
  `--sync-followers 2` acknowledged a commit with one copy. Counting by name would stall followers that share a
  name, so namesakes count as one only up to the version at which a new id last appeared.
- From simulation: a staged page lost by the disk, at a key that was also damaged in the base, made every resumed
  body fail in the same place for ever. The same damage met twice now drops the staged pages (e7e45f2).

## A trailing witness and the offline commands

The release's sweep failed at cluster seed 1016466, after some hundreds of thousands had passed. A follower lost power with a
rotten page, so its log could not be replayed to the end. `promote` cut the log, found the data at its trailing witness, and kept the
restore id, although three later versions had been shown. A follower's own start tells the witness before it cuts a log. The
offline commands did not.

Taking a new id whenever the store reports a cut would have passed that seed. But a cut leaves no trace, so a command that is
then refused or killed would leave a node that starts as if nothing were lost. The witness is therefore told first. Reading around
the fault gave four more cases, and each failed as a test before its fix (`TrailingWitness`):

- After a refused promotion, the follower served the older version.
- After a refused restore, the primary served without commits that it had acknowledged.
- A former primary whose log was cut back to its last clean stop crossed a jump under its old id.
- A promotion took the witness's id where the data had a later one, which is the second row of the table above again.

All need a power loss, and all but the last need damage too. The lesson is that the offline commands have their own copy of the
question "has this node lost anything?", and the fixes to the follower's copy had not reached it.

A review of that fix (5e8a717), by a model that had not written it, proved more with failing tests (`RelayAtTheWitness`):

| Finding | Outcome |
|---|---|
| A follower knew only in memory that its data had been old. Once it had caught up with a trailing witness, a restart or `promote --peers` took it for whole. | The witness keeps that doubt until the primary has vouched. Demanding a voucher would have stalled ships that load from a file. |
| A killed `restore --from` had removed the only record of what was shown past the witness. | The witness is told first. |
| `promote --peers` skipped the peers if `primary.key` was already in the directory, and so dropped commits that they held. This needs no fault. | It skips them only if the data has its jump. A test had asserted the wrong behaviour. |
| My fix fenced a primary even when the restore could not open the store, and so cut nothing. | The store now says when it is about to cut. |
| A power loss, and damage to the last record of the log, look like a torn tail. | Listed as a limit. Closing it needs a second sync for each commit. |

A second review, of 38066b5, found that the doubt was still ignored once the follower had begun to serve, so it crossed a jump under its old id.
It also showed that a follower which restarts with no link forgets the version that it was told to reach. That stays, under the listed limit.

## One bad sector in the witness

In cluster seed 1257025 a follower stopped cleanly, was given an old disk, and could not read one slot of its witness. That slot was the
newest. Only restore ids and fences were written twice, so it took an older version for its last, and served the old disk.

| Option | Verdict |
|---|---|
| Doubt the witness whenever a slot cannot be read | It fences a sound primary and stalls an offline ship for one sector, and misses a slot that reads back wrong. |
| Write twice at a clean stop | It leaves a kill uncovered. |
| **Keep every slot in two blocks** | One more unsynced write of 512 bytes for each version shown. A durable change now needs one sync, not two. |

Only the last was built. Timed alternately on a noisy host, 4d6b83f and 7a07592 made 222, 130, 127 and 182, 167, 174 thousand commits a
second, and a lone client waited 0.25, 0.26, 0.25 and 0.25, 0.27, 0.27 ms. So any cost is within the noise.

A review of it ran a random model over 24 mixes of faults, 2,000 seeds each. It found that a start trusted a slot which had one sound
copy, or was only in the cache after a failed sync, and that a second failed write could tear the other copy. A start now writes the
newest slot again, and a write begins with the copy that failed.

| Runs that lost a state | Three blocks | Six (7d5e3b4) | With those two changes |
|---|---:|---:|---:|
| Kills and a bad block | 131 | 0 | 0 |
| Power losses and a bad block | 16 | 0 | 0 |
| Kills and failed writes | 278 | 14 | 0 |
| Kills, failed writes and a bad block | 362 | 29 | 14 |

The last row is listed as a limit. Its seeds were not traced.

## A voucher that comes late (3996d39)

The primary's note was compared with the version at which this run began to serve. So a rolled-back follower reported nothing if steps had taken it past the note by then, although
the note trails what it had shown. Nor did it if a relay had fed it and it had restarted while the primary was away.

Always waiting for the voucher would break P5. A new restore id after every start without one would cry wolf on each ship at sea. So the witness keeps where the follower began and what it
first served since its last voucher. Both are cleared, with a sync, only once that voucher's restore id is durable, and only then may the primary's note move. That costs one sync a start.
