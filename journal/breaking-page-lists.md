# Trying to break the start from lists

A reader who did not write [the lists](following-at-size.md) read them against the promises, and tried them. Findings and verdicts are model-labelled.

## Found and mended

| Finding | How it was found | Test |
|---|---|---|
| [A lost primary fenced its successor by booting](bugs/rotated_primary_fences_its_successor.md), once the key had been rotated. It has nothing to do with the lists. | Seed 20331 of `starts` | `Histories.ALostPrimaryThatMerelyBoots…` |
| [A spell of failed reads cost a follower all its data](bugs/failed_reads_lose_the_listed_tree.md), if a body was waiting. | Reading | `ListedStarts.NotEvenIfABodyIsWaiting` |
| If the building had already passed a damaged page, a body failed as if it were a bad one. | Reading | `NorDoesItIfTheBuildingHasAlreadyPassedThatPage` |
| A stored pointer of size 0 under a sound checksum passed for a listed page, and loading it crashed the node. | Reading | `APointerToAPageThatNoListHasIsDamage` |

The guess for the seed had been a tunnel's commit, and a gap in the auditor. The auditor was right, and is unchanged. A breakpoint on the commit pipeline named the caller.
Seed 1302 no longer failed before the fix, since other changes had moved it. So its cause is only presumed to be the same.

## Tried, and nothing found

| What | How |
|---|---|
| Any fault among listed pages | 1,500 seeds of `starts` from 1000, with the first three fixes: 7,967 starts from lists and 7,347 faults before the building. A fifth of the seeds now have followers of slices. |
| Real processes | A throwaway build set `large_file_bytes` to 0 in followers. A relay, a follower below it and a slice's follower were killed 44 times under load, and 33 starts were from lists. Caches were 8 and 64 MB. |
| …their answers | At each start, a pin was scanned whole against a model, and was no older than before. The pins that lasted were scanned again at the end. |
| …their transfers | The relay made backups and snapshots just after its start. |
| …their directories | `verify`, `restore`, `compact` and `promote` on killed followers |
| A spilled tree that outlasts the lists | `SoDoesASpilledTree`. Its lease on the segments keeps the lists too. |
| The cleaner; a log without bound | By reading. No segment is freed before the building ends. Lists count as unsaved pages and as log, so changes wait for a checkpoint as ever. |
| Races | `ReadersStepsAndTheBuildingRunAtOnce` passed under both sanitizers with one reader. It now has three, one of which may not wait for the disk. |

A full disk, a power loss and a damaged log were tried only in the simulator.

## Why reads wait after a power loss

The limiter serves nothing for the rest of a slice of 100 ms once its allowance is spent, and the catch-up spends it at once. Neither steps nor a delta in memory are [paced](the-field-return.md#reads-during-a-return).
So each of a client's reads of the disk can cost a slice, and the median wait in the model below is about one. A replay had left the upper pages in the cache, so a key took one or two such reads.
Now the first keys read a page at each level, and an interior page is a chain of up to nine records, which are read one after another. That count is by reading.

A throwaway build made the applier's reads patient while there are listed pages: a `PatientReads` in the follower's `compose` and `take`.

    tidemark bench real-size --size-mb 1300 --rate 750 --disk-iops 150 --disk-mb-s 3 --shifts 0.01 --warm 4 --lead-in 2 --hold 1 --seconds 10 --restart-gap 12 --parts restarts

| After a power loss, in alternate runs | As it is | Paced |
|---|---:|---:|
| The longest read, ms | 576, 619, 895 | 323, 356, 494 |
| Serves, s | 3.4, 4.3, 13.9 | 4.4, 11.8, 4.6 |
| From then until it is in step, s | 3.7, 3.8, 18.1 | 3.8, 5.0, 4.6 |

**It was not kept.** It does not come near 20 ms, most runs have under 60 reads, and the time to get in step has no margin at 200 GB. It is the thing to try there.
A model overstates these waits: with a replay it gave 195 ms, and the real size [84](blind-deltas-at-200-gb.md).

Three of the twelve starts, kills included, served only after 11 to 14 s. They were not traced. I guessed at a step without a list, but three more runs that logged such steps had none, and no such start.
In one of those, a killed follower took 3.6 s to serve while its upkeep read the disk at the limit. That is where to look next. The host's disk was shared with a run at 200 GB.

## Why a staged body waits

Staging needs a saved base. That takes the building, which reads every parent that the log changed, and then a checkpoint of up to 20 s of changes. After a minute's absence both already begin at the start.
A delta that begins in memory stops the building while it is open, so one that then outgrows the memory waits for all that is left. I found nothing cheap, and did not measure it.
The remedy is still to ask for the delta from the checkpoint's version.

## Second reading

| Test | Verdict |
|---|---|
| `Seeds.Returns`, with up to 60 seeds | As strict on the promises, since the same 20 seeds run under the same auditor. Its floor is weaker: 20 seeds now give 23 blind deltas and 60 give 83, so losing two thirds of them would pass. |
| `DeltaInMemory.IsStagedOnceItOutgrowsTheCache`, with no spare threads | As strict. Its assertions are the same, and with threads such a body now rightly never begins in memory. `MayHaveMoreBytesOnAMachineWithMemoryToSpare` still leaves memory with threads. |

I changed `WarmFollower.PatchesAParentThatItHasLetGo`, which failed in most runs. The simulated disk takes half of its offsets to be in memory, and threads choose the offsets.
A step rebuilds the parent at which it first meets the disk, and that one stays in the cache. The test now keeps the whole disk in memory, with the same assertions.
