# A second reading of blind deltas, the small disk and the new forms of bodies

The reader wrote none of this code. All verdicts are model-labelled.

## Erasing could destroy the last copy

A follower that served nothing erased its old version after 15 s without room, if a primary had vouched for it at any time in that run. Two tests in `tests/fleet/small_disk_test.cpp` lost data that way:

- The primary is lost during those 15 s. The follower then erases the only database that is left, with no link at all.
- The primary has a damaged page that it has yet to read. The delta does not need that page, but the snapshot does, and by then the only sound copy is gone.

| Option | Verdict |
|---|---|
| Require a live link | It mends the first case only if the primary is lost early, and not the second. |
| Have the source read all its pages first | It mends the second, at the cost of a full scan. A loss during the snapshot, which can take hours, would still leave nothing. |
| Never erase | Safe, but a depot that was put back from a backup would wait for an operator. |
| **Erase only while two other nodes serve that version** | Chosen. No single fault then loses anything. |

The source says so after each report of such a follower, and its word lasts 3 s. Only nodes that serve count, so two that are loading cannot rely on each other.
A relay that was about to erase also kept its version from other nodes for good if it then changed its mind. Each retry now decides afresh.

What remains:

- The only follower of a primary, or of a group, waits for room as in 0.5.0. Standbys could be counted, but the source does not know their versions.
- A ship that loses its link just after erasing has nothing for `tidemark restore` to accept.
- The source's word is not signed. A faulty relay can so cost a loading follower its old version.

## What else was tried

| Trial | Result |
|---|---|
| A relay of this release gets a short delta in columns, and has a follower of 0.5.0 | It passed the chunks on as a step. Another reader found that too, and it is fixed. |
| 14,777 chunks, 4.7 GB, through the columns: lines of real files, and fields that follow from each other at the edges of 64 bits, in 16 notations | All came back exact. The slowest took 0.29 s for a MB. |
| Five runs of real processes, of 130 to 150 s each. They had two relays and six ships, empty, odd and large values, long and binary keys, and range deletes. In two a relay and a ship ran 0.5.0, and in a third the primary too. | No wrong answer in 22,940 ranges, no follower stuck or exited, and `verify` passed on all. None took over 103 MB of memory. |
| The faults of those runs | 319 kills, 117 power losses, 31 damaged data files, 23 full disks, 22 wipes, 148 moves to another source just after a start, 7 rotations, 7 kills of the primary and 24 of relays. There were 54 blind deltas. |
| `simulate returns`, 60 seeds from 5000 | None failed. |
| Receiving during the replay, and what a relay can do to a signed blind chunk | Nothing found by reading. |
| Stored leaves and the one-pass splice, by reading | Nothing found. A body's dictionaries are trained only on the leaves that it sends. |
| Real snapshots of up to 215 MB, on loopback: whole, of a slice, to 0.5.0 below a loading relay, and moved to a source of 0.5.0 after a kill | All passed `verify`, and a search of their files found no deleted text and none of another slice. **Their sizes do not show that any had stored leaves,** and no status does, so this says little about those. |

In those runs followers refused steps for the wrong base, up to 518 in a run. Each that was logged came just after damage had been found, and 0.5.0 does the same.
Takeovers, restores and promotions under a blind delta ran only in the simulator.

## Tests that were changed

| Test | Verdict |
|---|---|
| `SmallDisk.OneThatNothingFitsSaysSoKeepsItsWorkAndSparesItsLink` (ba660d48) | **As strict for a disk that fills, and weaker for the defaults.** It keeps every assertion, but turns the estimate off. Its new twin has the defaults, and bounds the bodies but not the bytes after room comes. |
| `Takeover.IsCrossedByABlindDelta` (9eda01fe) | **As strict.** The assertions are the same, and far more leaves are patched. |
| `plan_test.cpp` in 7853dd15 | **As strict,** since 177e49ad put back the two rows on long blind steps. |
| `plan_test.cpp`, `tree_test.cpp`, `catching_up_test.cpp` and `test_fleet.py` in f8cb3319 | **As strict for the new rule.** The dropped rows were of crowds and nearby floors, which are gone. |
| `copy_test.cpp` in f8cb3319 | **Weaker in two places.** The check that a spoilt copy costs no snapshot was dropped, and is back as `ASpoiltCopyOfADeltaCostsNoSnapshot`. That commit left no bound on the bodies that are encoded when a snapshot goes with the primary. The longer time limits go with snapshots in place of deltas. |
| `convoy_test.cpp` in 627aacf1 and f8cb3319 | **Weaker, as the design is.** Relays that hold their data in memory may encode one body for each ship, where they encoded none. The test of a body that takes minutes is back under its first name. |
| `BlindDeltaOfALargeTree.AsksAhead…` (bdc5d7f7) | **Slightly weaker.** No delta has both kinds of leaf any more, so reading all leaves whenever one stack is full would pass. |

The fix above changed four tests in `tests/fleet/small_disk_test.cpp`. Each now has a second follower, without which nothing is erased. Their assertions are the same, and they have had no second reader.
