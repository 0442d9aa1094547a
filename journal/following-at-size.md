# Following at 200 GB: rare checkpoints, and a start that replays nothing first

The design comes first, as it was made. [What was built](#what-was-built) is simpler: there is no replay at all. Figures are measured unless they are called reckoned.

## The problem

[At 200 GB](blind-deltas-at-200-gb.md) a follower takes 1.15 cores for 15,000 commits a second, against 0.6. After a power loss it serves in 8.3 s and is in step in 16.3, against 5 and 10.
It checkpoints every 0.6 s to keep its replay short, and that is half of its time. The replay still reads 820 MB, since its parents lie scattered. [Two](cheap-checkpoints.md) [rounds](one-pass.md) of tuning changed neither.

| Reckoned, with all the steps below | Now | Then | Target |
|---|---:|---:|---:|
| Serves after a power loss, s | 8.3 | 2 | 5 |
| In step, s | 16.3 | 7.5 to 10 | 10 |
| Following, cores | 1.15 | 0.65; 0.6 with longer steps | 0.6 |
| Written, MB/s | 11.7 | 9 | |

Only the first has a margin.

## What a changed leaf costs today

A throwaway build counted calls in a follower of `bench real-size --size-mb 2000 --rate 150 --parts following`, with steps of 120 ms and `has_large_file()` forced on. That is a hundredth of the data and of the load.
One run had `--replay-pages 100`, and checkpointed twice a second. The other did so every 20 s. They were counted for 30 and 60 s.

| For each change of a leaf | Frequent | Rare | It must |
|---|---:|---:|---:|
| **Applying:** parents made, each copied and hashed | 1.48 | 1.48 | the same |
| Of those that are amended, the share held by pointer | 33% | 89% | |
| Leaves expanded; hashed | 0.61; 1 | 0.63; 1 | the same |
| Leaves flattened; searches for a patch | 2; 1 | 2; 1 | 0; 0 |
| Calls to the two caches, each with a lock | 5.5 | 4.4 | 4 |
| **Saving:** leaves; parents | 0.91; 0.97 | 0.63; 0.17 | as rare |
| Pages compressed; expanded | 0.33; 0.04 | 0.25; 0.22 | as rare |
| Patches joined | 1.2 | 0.41 | |
| Calls to the caches: to ask ahead for what saving needs | 5.9 | 3.7 | 0 |
| To save leaves | 5.0 | 3.8 | 0.9 |
| To save parents, a third of them to find the predecessor | 9.3 | 1.8 | 0.2 |
| To count and forget the dropped pages | 9.5 | 4.3 | 0.8 |
| To settle | 3.7 | 1.2 | 0.4 |
| **All calls to the caches** | **39** | **19** | **6** |

The last column is reckoned: each new record goes into the cache once, each dead one leaves it once, and a leaf is fetched only to be compressed.
The model has too many upper pages, since its steps have only 18 commits. Trust the calls for each page more than the pages for each leaf.

- **Six calls in seven belong to the checkpoint,** and most find out again what the step knew: the old page's records, their sizes and its stored patch. At 200 GB each call misses the processor's cache.
- **Rare checkpoints spare five parents in six, but only three leaves in ten.** A saved page takes 18 calls either way, so they are not enough.
- **Parents need no pinning.** With rare checkpoints most are unsaved, and so already held by pointer.

Stacks of applying, at 2,000 MB and 3,000 commits a second with rare checkpoints, 2,064 samples: loading the held leaves 29%, hashing 17%, finding patches 8%, reading ahead 6%, packing the patches for the log 5%.

## The ways to a quick start

| Way | Verdict |
|---|---|
| Append every step's pages, so that a step is a checkpoint | It writes 11 MB/s for the cleaner, and reckons to 0.75 cores. Parents keep their long, scattered chains, which the catch-up must read. |
| Rare checkpoints that write parents whole, in one run | 13 MB/s. Some 2,500 parents a second are new to each interval, so a replay still reads 500 MB or more. |
| Log keys and values, and look there first | A second path for every kind of read, with no hash over its answers. It cannot take new steps. |
| Log a patch and a hash for each parent | 2.5 MB/s, by the earlier reckoning. A patch needs its base and its children's places, which the cleaner moves, and a split draws on several bases. |
| Pending parents in the tip | Every walk of unsaved pages would meet pages with no pointers: hashing, freeing, saving, settling and cleaning. |
| **Log each new page's level, key range, birth and hash** | Chosen. A parent needs no patch at all. |

## The design

### Lists of pages

An interior page holds only its children's bounds, births and hashes, and its bytes depend on nothing else. A page also keeps its key range for life. So a parent can be built from its own range:

1. Begin at its low bound. The child that begins there is the last page of the level below that was listed as beginning there. If there is none, it is the checkpoint's.
2. Go on at that child's high bound, until the parent's.
3. Compare the hash.

Splits, merges, erased ranges and a change of height need no rule of their own. A page that has gone needs no mark, since no walk arrives at it. A list has no place, so cleaning cannot outdate it.
A leaf is listed with the patch that the log has today, and with the low bound of the leaf that it patches.

A start then reads the log, puts its pages in a hash table, and has the newest root. A read costs about the disk's reads that a cold key costs anyway.

| `lists_measure`: 250 steps of 1,800 commits; one run on a busy machine, before the tree had its lock | `freight`, 6,000 MB | `manifests`, 1,500 MB |
|---|---:|---:|
| Leaves; parents listed | 465,574; 271,401 | 431,214; 154,025 |
| Bytes for a page; of patch for a leaf, unpacked | 47; 114 | 47; 178 |
| Listing by a walk of the tree, µs a page | 0.5 | 0.5 |
| **Taking all 30 s of lists, s** | **0.16** | **0.12** |
| Building a parent; a leaf, with its stored pages, µs | 30; 7 | 30; 10 |

My first builder made strings of each child's bounds, and took 40 µs. At 200 GB I reckon with 18,000 leaves and 16,000 parents a second. That is 3.7 MB/s of log, or 110 MB for 30 s.

At 150 MB, every page of 40 steps of `churn`, `purge` and `long-keys` was built with its hash too. The last takes 600 bytes a page for its bounds, so lists will need packing, as the log's patches have now.

### A start

The follower serves from the listed tree, and **takes new steps into it too.** Serving alone would not meet the second target: a replay of 30 s reads a gigabyte, and the catch-up would wait for it.
Today's replay runs behind, with patient reads, at about ten times the speed of the load. When it reaches the log's end, readers and steps move to the tip. The tip, the checkpoint and the cleaner never see a listed page.

| Reckoned | s |
|---|---:|
| Opening the store and the witness | 0.7 |
| Reading 110 MB of log, and taking its lists | 0.9 + 0.25 |
| **It serves** | **2** |
| Reading the 50,000 parents of the 8 s that it missed, by [the traced starts](cheap-checkpoints.md#a-replay-already-reads-no-leaf) | 4.5 to 7 |
| Building them takes 1.5 s, partly meanwhile | 1 |
| **In step** | **7.5 to 10** |

No design spares those parents, since a step is checked against its signed root before it is shown. The low figure needs three patches at most for a parent. The catch-up must be blind, as now.

**It never shows an older version.** The last root is compared with the last record's signed header, and `ShowGate` judges that version as it does now. Every page is checked against its parent's hash.
So a list that is lost or damaged gives an error, and not the checkpoint's value.

**A leaf without a patch,** such as one with a large value, cannot be built. A read of it waits for the replay. Such leaves go on counting towards `--replay-pages`, so that wait is as long as today's start.

**Stored data.** The data file does not change. Steps get a fourth format in the log. A log with any other record is replayed before the node serves, as now, so every release's data opens.

### Following

| Reckoned, cores | Change | Left |
|---|---:|---:|
| The stacks at 200 GB | | 1.12 |
| A checkpoint every 25 s, and the cleaner's 0.05, by [the earlier model](one-pass.md#what-stands-in-the-way) | −0.30 | 0.82 |
| Writing the lists | +0.02 | 0.84 |
| A page carries what its saving needs: 18 calls to the caches become 3, and 16.5 µs become 7.5 | −0.12 | 0.72 |
| Applying finds its parents by pointer | −0.02 | 0.70 |
| The splice gives the patch, with no flat forms and no search | −0.03 | 0.67 |
| A parent is hashed where it lies, with no message | −0.02 | **0.65** |
| Steps of 200 ms, which [took a fifth off](cheap-steps.md#longer-steps) at 2 GB. I allow an eighth of applying. | −0.05 | **0.60** |

The last row adds 80 ms or more of lag. What then remains is mostly zstd and hashing. If that misses, a link with room can carry blind steps all the time: they expand and hash no leaf, for 1.1 MB/s in place of 0.23.
The cleaner has never run in a measurement at this size, and may take more.

## What was built

The design above has two trees: the listed one, and the tip that a replay brings up behind it. Each new step is then applied twice, the log is read while it grows, and the two must meet.
I had rejected "pending parents in the tip" since every walk of unsaved pages would meet them. But only the checkpoint and the cleaner mind, and **both can wait.** So:

| | The design | Built |
|---|---|---|
| The tip after a start | The checkpoint's | The listed root. A listed page has a place of size 0, and `PageFile::load` builds it. |
| New steps | A second kind of draft, and later the replay | The ordinary draft, once. A patch on a listed leaf is joined to that leaf's own. |
| Behind the start | Today's replay | Listed pages become unsaved ones in key order, as the cleaner moves pages. Each is built once, however many steps changed it. |
| What has been dropped | Counted by the replay | One comparison of the checkpoint's tree with the built one |
| The log | The step and its list | The list alone. Its patches are no longer packed. |
| A leaf without a patch | Waits for the replay | Is listed whole. A large value leaves its step unlisted. |
| A damaged page below the lists | The replay stops, after its version has been shown | Ordinary damage of one key range, at the newest version |
| Other roles and commands | Replay the step | Build each list's pages at once, with whole leaves |

There is no replayed tree to compare the listed one with. Every page is checked against its hash, the simulator reads all keys at every start, and its `verify` of a copy takes the other way.

The lists begin at 8 GiB stored, or at 2 GiB with a small cache. Below that, a log of three times the size would show in the directory's, and a replay is short.

### A model at a twentieth

A throwaway build forced the rules for a large file on, with `--replay-pages 500`, and could turn the lists off. The machine's load was 80 to 130, and the readers' load is not scaled down.

    tidemark bench real-size --size-mb 10000 --rate 750 --disk-iops 150 --disk-mb-s 6 --shifts 0.01 --restart-gap 30 --parts following,cold,restarts

| Serves, in step, s | Replay | Lists, first run | Lists |
|---|---:|---:|---:|
| Kill | 3.1, 4.6 | 1.1, 7.5 | **0.4, 0.6** |
| Power loss | 7.7, 9.9 | 3.5, 10.1 | **2.1, 8.3** |
| Five minutes off | 7.5, 26.8 | | **2.2, 21.5** |
| Reads' p99 while catching up, ms: the same three | 202; 195; 381 | 297; 985 | 77; 1,600; 408 |
| Following: MB/s read; written | 3.4; 1.2 | 1.6; 1.0 | 1.7; 1.0 |

Each is one run, and no answer was wrong. In the first, the cache's warm-up and the building took the disk from the catch-up. Both now wait for it. The pages were built 7 to 10 s after the start.
The model overstates a read's wait, since its disk has a twentieth of the operations. Still, **reads wait longer than before after a power loss,** where they used to be refused: the first ones
find no upper page in the cache, and share the disk with the catch-up.

### Processor time, at a tenth

`follow_measure` on 20 GB of `freight`, with 180 commits in a step and a throwaway switch for the lists. One run each; the second minute counts.

| For a commit | Applying, µs | Upkeep, µs | Bytes of records |
|---|---:|---:|---:|
| A checkpoint every 0.6 s | 29.2 | 24.4 | 749 |
| Every 20 s | 31.0 | 10.9 | 388 |
| **Every 20 s, with lists** | **31.6** | **10.7** | **388** |

So following costs a fifth less, and a list costs what packing the patches did. After a crash with 19 s of log, which was 7.3 MB, the start took 0.024 s of processor, the building 0.33 s and the checkpoint 0.46 s.
At 200 GB those reckon to 73 MB, 0.24, 3.3 and 4.6 s. The last two come before a staged body, so **five minutes off may gain nothing there:** the model hides them, since its processor is not scaled down.
After a minute's absence the building therefore begins at once, and not when the body arrives.

### Checks

2,900 seeds of `simulate starts` had 14,900 starts from lists, and about as many faults before the pages were built. Two failed, on [an old primary](unfinished-work.md) and not on a follower.
With the lists forced on, 58 fault scripts on followers' crashes, damage and rollbacks gave their usual verdicts. The history checker passed too, but its large values left it no start from lists.
A killed follower with lists passed `verify`, and 0.5.0 verified its `backup --previous-release`. Started on that directory, 0.5.0 gave up the log and caught up before it served.
Each fuzz target has had 60,000 changed inputs, without sanitizers.

### What is left

- **A step without a list** makes a checkpoint due, as before. A crash during that checkpoint is slow: the lists before that step are built, and those after it replayed, before the node serves. That is up to 20 s of log, in place of one.
  A database whose steps often touch large values gains nothing. Listing a value's pages by their hashes would mend both.
- **A staged body waits** for the building and for a checkpoint of all that the log held. A follower could ask for its delta from the checkpoint's version, and skip both.
- **A clean stop** saves up to 20 s of changes, in place of one.
- Receiving during the replay stays, for logs that have no lists.
- The last five rows of [the reckoning](#following) are separate work.
