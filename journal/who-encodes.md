# Who encodes a returning ship's delta

## The problem

Real ships leave at different times. The primary made four long bodies at once, and turned any more down. So [at 30 GB](0.5.0-large-crowd.md) the ships that had missed least came last.
Each ship that returned alone cost the primary a pass over much of its file. And [among 1,000 followers](0.5.0-full-fleet.md), every ship threw its body away when the primary died.

## One relay

This is `freight` at 3,000 MB. Two relays followed a whole shift, and then made deltas of five ages with the load stopped and the system's cache emptied. One run.
The last column takes a disk of 3,000 operations and 125 MB a second.

| Absence | Delta, MB | Reads with a cache of 4%; of 8% | MB read | Core-seconds | MB/s by one core | By the disk |
|---|---:|---:|---:|---:|---:|---:|
| 10 minutes | 1.7 | 2,566; 1,769 | 114; 106 | 0.96; 0.91 | 1.8 | 1.9; 2.1 |
| 40 minutes | 5.1 | 3,674; 2,334 | 174; 165 | 1.87; 1.86 | 2.7 | 3.6; 3.8 |
| 90 minutes | 9.4 | 4,609; 2,799 | 199; 196 | 2.83; 2.79 | 3.3 | 5.9; 6.0 |
| 3 hours | 15.7 | 4,814; 3,160 | 213; 226 | 3.77; 3.71 | 4.2 | 9.2; 8.7 |
| 6 hours | 26.0 | 5,028; 4,058 | 229; 278 | 5.46; 5.86 | 4.8 | 14.2; 11.7 |

**The premise failed.** [The design](encoding-for-a-crowd.md) needed a relay's cache to keep the recently changed leaves, and its model had ten minutes fall from 1,444 reads to 51 with twice the cache.
Here twice the cache saved a third of the reads and none of the bytes. Ten minutes still unpacked 29,480 pages from records, and a record that misses brings a window of 32 to 128 KB with it.
I did not try giving records 70% of the cache, where they now get 55% at 8%. A perfect cache would leave the processor's 2 to 5 MB/s for each core, against a link of 6.

## The two designs

| Design | Commit |
|---|---|
| **Own tree.** Each source makes its own followers' deltas and rests. Only snapshots and blind deltas are copied. | 627aacf1 |
| **The rival.** Two are a crowd, a crowd's body may add 150%, and the primary queues requests. | 4fa774c6 |

All runs are single, on one machine at a load average of 30 to 120, with every answer checked and none wrong. Two runs of the same behaviour took 4.3 and 7.0 s, so trust the counts more than the times.

These have 150 MB, 10 relays and 8 ships, with the rate and the link cut to match. The relays' files stay in the system's cache, and their processors are not cut, which flatters the own tree.

| Own tree; rival | Median, s | Slowest, s | Bodies by the primary | MB that it sent | MB to all ships |
|---|---:|---:|---:|---:|---:|
| A convoy | 4.8; 6.0 | 5.4; 6.7 | 0; 1 | 0.7; 5.4 | About the same |
| The primary lost after 1.2 s | 5.2; 7.3 | 5.6; 7.5 | 0; 1 | 1.1; 1.2 | The rival threw 2.6 away |
| Scattered, 0.1 to 4 shifts | 4.1; 9.7 | 10.0; 12.6 | 0; 5 | 1.4; 14.7 | 11.4; 17.3 |
| `churn`, 0.05 to 0.5 shifts | 13.3; 12.3 | 31.6; 31.9 | 0; 6 | 12.8; 50.1 | Not summed |

In the second row the benchmark also counted 1.4 MB of the own tree as thrown away. That ship received 1.5 MB in all, as the others did, so it is a miscount.

On those figures I landed the own tree alone. Then came the run with capped disks and memory: `crowd` at 6,000 MB, which is the 30 GB case with the rate, the links and the disks at a fifth.
Eight ships were 0.07 to 0.5 shifts behind, on three relays. They were given a `--max-rate`, so that they took no blind deltas.

| | Own tree | Rival |
|---|---:|---:|
| Slowest in step | **None within 240 s** | 38 s |
| Worst against 1.25 times the link plus 15 s | | 0.95 |
| The shortest delta, 6.6 MB | 70 s, where the link needs 5.5 | In step after 21 s |
| A relay's deltas, at full scale | 1 MB/s in all | |

So neither wins. The own tree is better wherever a relay need not read its disk, and far worse where it must. At 30 GB following took half of such a disk, and here three walks shared the rest.

## What was kept

The relay's cache decides, by the test that the planner already had: whether the stored data is over three times as large.

- A relay that holds its data makes its own deltas. The primary's work then does not grow with the ships, and its loss breaks no body.
- Any other asks the primary. Once that is making two bodies, it offers one under way with up to three times the bytes. Failing that it makes up to eight, and only then turns the relay down.
  So its work is bounded, and a large fleet's overflow goes to the relays.
- The relay takes the body that the answer names. It used to survey that floor again, on the very disk that it meant to spare.

The first version offered wide deltas only from four bodies on (5d8df4a0). In the capped run its slowest ship took 74 s, and the worst 2.5 times its bound. The primary made 17 bodies, read twice the rival's pages, and got only 0.7 cores at a load average of 190.
Three ships moved to the primary, which gained them nothing, and a direct follower is offered no wide delta. At 30 GB four bodies had each come at under 4 MB/s, so the limit is now two. **That has not been timed.**

| What went | Why it is not needed |
|---|---|
| Crowds, and bodies begun at the hello | Wide deltas do the same when the primary is busy, with no count of callers. |
| Floors that reach back to other followers' versions | They cost a lone ship up to 15% and a survey, and each request copied the whole roster. |
| Rests that were widened, shared or started over | Each follower gets the rest for its own part, and throws nothing away. |

`FloorCosts` stays. Without it, twenty followers of a lone primary would each get a body after an outage ashore.

## Not built

| Idea | Reason |
|---|---|
| Never resume a body that cannot finish | The harm was that ships then started over. Now they keep those chunks, which are already made. |
| Chunks that always go to the disk, in place of the lanes | It breaks `--spool-mb`, and a full disk needs the lanes anyway. |
| A step as a short body; a member's refill by the same sender and receiver | Not begun |
| Merged layers, or ranges of keys on several relays | These are the reserves. The runs above call for one of them, if disk-bound relays are to take the load of 300 ships from the primary. |

## Wrong guesses

- My first small runs had absences of under 15 s by the clock, so both designs took the path for short deltas.
- The first capped run folded hours into three minutes, and every ship got a blind delta from the primary.
- I took it that a relay is never slower than its ship, since both read the same leaves. But the ship has its whole disk for one body.

## Tests that were replaced

| Test | Was | Is |
|---|---|---|
| `Copies.*` on broken, spoilt or unanswered copies, and on a relay without room or on a ship | A delta | A snapshot, with the same checks. Most limits on time are doubled, for twice the bytes. `ASpoiltCopy` no longer counts snapshots. |
| `ACrowdSharesOneBody…` | One delta for six ships | One snapshot; one delta below relays that read their disks; one for each other relay, and none above |
| `ShipsThatLeftFarApartShareOneBody…`, `ACrowdWhoseBodyHadHardlyBegun…`, `ARecentDeltaIsCopiedOnlyIfItIsLarge`, `ARelayThatReadsItsDiskEncodesNoDeltaHoweverSmall`, the planner's rows on crowds | Those mechanisms | Gone. The planner has rows for wide deltas. |
| `TheRestOfABodyThatWentWithThePrimary…` | Made once for all | Three tests with the same bound on each ship's bytes |
| `AShipThatReturnsAlone…`, `ARelaysStepsLeadAcrossARestart…`, `Tree.AReturningCrowdIsFedByRelays`, `ShortHolds`, `test_a_relay_copies_a_long_delta…` | Counted the primary's bodies | Count those of whoever now makes them |
| `Convoy.ShipsThatLeftOneByOne…` | No relay encodes | At most one body for each ship |
