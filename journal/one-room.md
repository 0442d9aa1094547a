# One room for all that a store keeps

[A later entry](room-policy.md) puts these rules and those of pins, spools and groups in one place.

**Problem.** Only unsaved pages were counted against the disk. The log had a fixed 128 MiB and the commit IDs 13.6 million slots, so either could
take the last block, and the checkpoint that would have freed the log then had nowhere to write. Nothing got a node out, not even deleting everything.

| Option | Verdict |
|---|---|
| A reserve file of 16 MB, given to the checkpoint when the disk is full | Not built. It also guards against another program's filling the disk, but it is a new file in every directory and every copy, it is only an estimate on btrfs, and a checkpoint of 100 MB does not fit in it anyway. |
| Only scale the log's limit with the room | Not enough: new data still fills the disk, and one commit of 30 MB with 50 MB free is logged but can never be saved. |
| Estimate a commit's pages before applying it | Not built. A page for each edit refuses an ascending load of a million small keys with 4 GB free. |
| **Apply it, count its pages, and undo it if they do not fit (`Room`)** | Kept. The committer could already undo a commit and start again. Threads share a batch only if its worst case fits. |

A batch is cut at the first commit that does not fit. The rest wait in the pipeline while a checkpoint and the cleaner run (`RoomWait`), and are then tried singly.
Refusing the whole batch at once would have refused overwrites at the documented margin, where a batch's uncompressed pages can exceed the room.

## What went wrong on the way

The case is `overwrites_fill_a_disk`: 60 MB that do not compress, 8 MB to spare, random overwrites for 70 s. The documented margin would be 22 MB.

| Step | Overwrites before it was stuck |
|---|---:|
| 0.2.0 | 2,800, and then no delete either |
| The log counted, and a reserve of 4 MiB | 1,750, but a delete is taken |
| The cleaner starts whenever there are under 6 segments of room | 5,300 |
| Half the reserve for a small tree, and a pass may take two thirds of the room for one segment | 11,600 |
| 32 passes without a gain, not 4, while a commit waits | Never stuck: 17,800 in 70 s |

- **Wrong guess: a review that finds no victim is a vain pass.** Just after a checkpoint the old snapshot still holds the freed segments, so the cleaner saw no room.
  Four such reviews came within milliseconds and switched it off, with 39 MB of waste beside 10 MB of data. Only a pass that begins counts now, and a snapshot's release brings a new review.
- **Wrong guess: the wait needs no sync.** A half-written entry went back into the queue, so nothing published its first commits, and the current version kept the very segments
  that the wait was for. The property test found that at the documented margin, in 2 of its 3 sizes.
- A refusal first set the flag of a failed write. Then a flood of refused puts made the pipeline refuse the delete behind them, so refusals have a flag of their own.

## Scattered deletes

A DEL writes a leaf and its parents, and leaves the old ones as waste all over the file. The cleaner gains from a segment only if that holds more waste than moving it makes in parents,
so the slack that deletes need grows with the tree, and no fixed reserve will do.

| Option | Verdict |
|---|---|
| Store such a delete as a patch | Not built. It is small, but frees nothing. |
| Make a hole of each dead record | Not built. A record seldom covers a whole block. |
| **Puts leave 4% of the tree, in room and waste together** | Kept. Overwrites only turn room into waste, so they go on, and 4% is within the documented tenth. Pins and spools leave it too. |

With it, a wasteful open segment is closed, and a victim need only be sparser than the average. The three went in together: 19,160 deletes of 19,160 were taken, where about 40 had been.

## Commit IDs

They give way only when room, waste and IDs together fall under the documented margin, and never below 2 MiB. A simple share of the room would drop nearly all of them
whenever another program fills the disk for a moment. Only the saved copy shrinks, so a node that keeps running forgets nothing early.

## Costs

A commit needs room for its bytes twice, uncompressed, where the log alone had to fit. `NOSPACE` comes 2 to 4 MiB earlier, and for a tree without waste 4% of its size more. With under 2 GiB free, checkpoints are more frequent,
and with under 128 MiB each is followed by making holes.

## In a group

A member cannot refuse a committed entry, so the primary's rehearsal admits each commit, against its own room and that of the best majority. Batches overlap only while
the worst case of all of them fits. Otherwise one at a time is rehearsed in full, and its pages are counted. Three disks of 100 MB took 44 MB and then no delete. They now take 71 MB, and a delete.

- **Wrong guess: the store's reserve is enough.** With small pages it is less than the 64 KiB by which a log's file grows, and a member cannot refuse the record then. A put leaves 1 MiB more.
- Not built: a reserve on a standby outside that majority. It would have to stop taking entries, and then need a copy for which it has no room.
