# Following at 200 GB: rare checkpoints, and a start that replays nothing first

**State: a design, and its first step.** That step is tested, but no node uses it yet, so no figure of a node has changed. Figures are measured unless they are called reckoned.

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

## Steps

| | Step | Done when |
|---|---|---|
| 1 | **Built:** the list's format, and the tree that lists make (`store/tree/page_list`, `listed_tree`) | |
| 2 | Log a list with each step. Take the pages from the draft, not by their births, since a body can make a page with an old birth. Join the patches of composed bodies. The replay takes its patches from the list, so that they are logged once. | In the simulator, every start compares the listed tree with the replayed one. |
| 3 | Serve from it. `Snapshot` and `TreeReader` take a `PageFile`, so its `load` must pass listed places on, and cache the result. `prefetch` must ask for a listed page's stored ones. The replay moves behind the start, and the tree holds the checkpoint's snapshot until then. | Serves in 5 s with `--replay-pages 100000`. Kills during the replay show nothing older. |
| 4 | Take steps into it, by a `Draft` that writes only a list. A body that needs staging, a repair or a large value waits for the replay. Try three patches at most. | In step in 10 s |
| 5 | Stop counting listed pages in `Tip::replaced_pages`. The interval and the log's size then bound a follower's start. | About 0.84 cores |
| 6 | A pending leaf keeps its whole record's place, and its patch joined with the stored one, when the step has read the chain. An amended parent keeps its stored predecessor's chain, and the pointers that changed. A dropped page goes on the list with its chain. A new segment's old places are forgotten together. | 6 calls for each leaf |
| 7 | The patch from the splice, hashing in place, and then the length of steps | 0.6 cores at 200 GB, over a cycle of the cleaner |

Steps 6 and 7 need none of the others. Time them at 200 GB: the model at 20 GB has misled twice.
After the power loss, a blind delta of 10 MB took 4.4 s of computing after its last byte. That is untraced, and step 4 needs it to be about one.

The first step's tests compare every page of every step with the real tree, over 40 random histories of 60 steps with splits, erased ranges and large values. Others show that taking lists reads no page,
that lists fit the same tree in other places, that readers keep their version while lists are added, and that a missing list or a flipped bit gives no wrong value. The fuzz target `page_list` has had only the 200 mutations of the unit tests.
