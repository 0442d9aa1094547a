# What following costs with rare checkpoints

## The problem

[At 200 GB](blind-deltas-at-200-gb.md) a follower takes 1.15 cores, against a target of 0.6. With a checkpoint every 25 s it [reckons](one-pass.md#what-stands-in-the-way) to 0.82: 0.44 for applying,
0.22 for checkpoints, 0.11 for clients and the link, and a guess of 0.05 for the cleaner. The plan was to take 0.19 off that, mostly by cutting the calls to the two caches.

**It took off about 0.06, and the cleaner costs 0.03 less than the guess. Following now reckons to 0.73 cores, so the target is missed.** Nothing here ran above 20 GB.

## The model

`follow_measure` applies recorded steps to an aged store on one thread, with a clock that moves 120 ms for each. Data, cache and load are all a tenth of the field case's: 20 GB, 800 MB and 180 commits a step.
So leaves and parents repeat as often as there. The files were in memory, and a preloaded `mincore` said that nothing was, so that steps read ahead as they do on a real disk.

```sh
follow_measure record DIR /dev/shm/primary --size-mb 20000
follow_measure follow DIR /dev/shm/follower warm-up early-steps
```

| Before any change | The model, for 15,000 commits a second | From the run at 200 GB |
|---|---:|---:|
| Applying, cores | 0.47 | 0.44 |
| Checkpoints, cores | 0.19 | 0.22, reckoned |
| Reads a second | 2,200 | 2,289 |

The machine has no counters of instructions or misses, and its load was 70 to 240. So builds ran at the same moment on the same core, and calls were counted by the locks that they take.

## Each change by itself

µs for a commit, applying and checkpoints together, in two runs. Each row has those above it too. Six copies of 20 GB did not fit, so `freight` is 6 GB with steps of 1,800 commits and a checkpoint every 0.75 s.
`manifests` is 4 GB, scaled as above.

| Change | `freight` | `manifests` |
|---|---:|---:|
| Before | 34.1, 33.6 | 68.1, 77.2 |
| A leaf's patch comes from pairing its cells, and hashing a parent tests each pointer's hash before its place (4da89697) | 33.0, 32.7 | 67.6, 76.6 |
| A patch's pieces are written in place (4f181ae9) | 32.9, 32.5 | 67.9, 76.9 |
| An amended parent is patched without its predecessor, which leaves the cache at once (a58b25ff) | 32.2, 31.7 | 66.2, 74.6 |
| A pending leaf takes in its stored patch (2cf652cc; **taken out again**) | 32.0, 31.6 | 66.8, 75.8 |
| A new leaf does not clear its place in the cache of pages, and settling does not touch a leaf (7b3bcaa0) | 31.4, 30.9 | 66.4, 74.1 |

| All that was kept, one run | Applying | Checkpoints | Bytes written | Reads |
|---|---:|---:|---:|---:|
| `freight` at 20 GB, before | 31.0 | 11.9 | 333 | 0.147 |
| After | **29.3** | **10.0** | 317 | **0.103** |
| `manifests`, before | 50.7 | 16.9 | 588 | 0.577 |
| After | **49.3** | **16.5** | 582 | **0.548** |

The patch comes from two pages and not from the splice, so a primary's blind steps use the same code. Its time there was not measured. On `manifests` such patches are 1% larger.

### The calls were not the cost

The fourth change was the heart of the plan. The step joined the stored patch while that was at hand, and a dropped leaf carried its chain. Calls to the caches fell from 32 a commit to 21.
Checkpoints lost 1.7 µs, and applying gained 1.5. [Asking ahead](one-pass.md#what-was-built) had already hidden the misses, and a call that hits costs some 25 ns. What moved was the joining itself, and to the thread that decides the lag.
So it is gone, and there are 29 calls a commit, or 24 for each changed leaf. The indexes are ten times as large at 200 GB, where it might have gained more.

### The cache's clock

That change also raised the reads by up to a fifth. The checkpoint had offered each patch to the cache once more, and each such offer moves the cache's clock. So I tried a faster clock.

A record's age is the span of its last four changes, but it grew by only one for each version that passed. It now grows by four, which also weighs a record that is only read about like one that is changed as often.

| Reads for a commit | As it was | 3 | **4** | 8 |
|---|---:|---:|---:|---:|
| `freight`, 4 to 8 minutes after a return | 0.173 | 0.130 | | 0.115 |
| After half an hour | 0.112 | 0.100 | | 0.099 |
| 2 to 4 minutes after a start | 0.148 | | 0.103 | |
| `manifests`, likewise | 0.458 | | 0.413 | 0.401 |
| That with three times the cache | 0.150 | | 0.161 | 0.160 |

The model has no clients. Records that they read and nobody changes now leave sooner, and that is not measured.

### What gained nothing

| Tried | Result |
|---|---|
| A leaf stays a patch up to 45% of its whole record, so that fewer are compressed | 1 µs less, for 6% more reads and 4% more bytes. The disk is the tighter limit. |
| Parents without Huffman coding, or at a negative level | At most 0.3 µs, for 7% more bytes |
| Fetching held pages into the second-level cache, fetching only a parent's keys while reading ahead, hashing 96 pages at a time | Under 1% each |

## The cleaner

After a return, the model's waste had not reached the limit of 45% in 48 minutes. So the limit was lowered to 22%, which makes passes about twice as frequent. Three came, 10 minutes apart. That build still had the fourth change.

| For a commit | Between passes | In the 2 minutes with a pass | The pass, over its cycle |
|---|---:|---:|---:|
| Upkeep, µs | 7.6 | 13.4, 14.6, 14.7 | 1.3, or **0.02 cores** |
| Reads | 0.14 | 0.46, 0.45, 0.45 | 0.06 |
| Pages moved | 0 | 0.011, 0.018, 0.043 | |

A pass costs what loading every parent costs, and moves little. It may move more after days. Its 600,000 reads at 200 GB are calls, of which neighbours share an operation; what they do to a real disk is unmeasured.

The applying thread cleans only if the disk is nearly full or the waste is far over its limit, [as before](cheap-checkpoints.md#cleaning-on-the-applying-thread). Nothing else bounds either while one body follows another, so that stays.

## The tails of a return

**The 4.4 s after a blind delta of 10 MB** have nothing that grows with the store. The delta was staged, since the follower has two cores. A tenth of it, just after a start:

| | Seconds, times ten |
|---|---:|
| Staged, with a second thread: 45% first touches of memory, 18% zstd, mostly for parents | 4.9 |
| [In memory](a-ships-processor-time.md) | 3.2 |
| In memory, with each new parent in the memory of an old one | **2.2** |

The aim was 1 s. What is left is loading and checking some 60,000 parents, and the first touch of their memory and their records'.

**The 14 s from "body applied" to "in step"** after six hours are the link's. It carried 41 to 46 Mbit/s from the body's last byte to the end: 165 MB, which is the blind delta for the 270 s that the body had taken.
Only a shorter body or a smaller blind delta can cut them. Staging that delta takes 14 core-seconds by the model, and now 3% less.

**A staged page** of a shift takes 37 µs in the model. Compressing is 38% of that, expanding 11%, unpacking 11% and the kernel 7%. Nothing else is over 4%.
Leaves that threads build one by one are now hashed side by side. They had been 4% of a return at 2 GB, and I expect half of that to be saved. Nothing else was gained there.

## What stands in the way

| Of following, at 20 GB | Share |
|---|---:|
| zstd: expanding held leaves 9, compressing leaves 8 and parents 2, the step and the log 3 | 23% |
| Hashing, more than half of it for parents | 15% |
| Walking the step to read ahead | 9% |
| Fetching and copying parents | 6% |
| Finding and joining patches | 7% |
| The kernel | 5% |

The rest is flat. Two ways to 0.6 remain, and each has a price. Steps of 200 ms share more parents, and add lag. Blind steps all the time would spare about half of applying, for five times the bytes on the link.
