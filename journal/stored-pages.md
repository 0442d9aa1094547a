# Stored pages: patches, dictionaries and segments

## The problem

At the user's proportions (memory of 4% of the data) a follower of 0.1.0 received 0.25 MB/s and wrote 60, in 12,000
separate writes a second. A changed cell pinned a 4 KiB page until the next checkpoint, so checkpoints came every few
seconds, and each leaf was written whole, to the lowest free place, for one or two changes. The file was as large as the
keys and values.

## The roofline

`freight` changes 21,900 leaves a second. With a checkpoint a second, about 14,000 of them are distinct.

| What must be written | MB/s |
|---|---:|
| Each distinct leaf's change, at 60 B | 0.8 |
| Its new hash, birth and place in the parent, 45 B that do not compress | 0.6 |
| The steps themselves, in the log, in blocks of 4 KiB | 0.4 |
| Each leaf whole after every sixth change, at 850 B | 2.0 |

So about 4 MB/s, before any cleaning. Reads have a floor too. The booking index takes 900 uniformly random changes a
second over more leaves than fit, and the rest of the hot data is about as large as the cache even when compressed.

## Where the unsaved changes live

| Option | Verdict |
|---|---|
| An evicted leaf becomes its stored page plus newer cells, in memory only | Not built. It needs a second kind of in-memory page behind every pointer, and a file of those cells with their hashes for a quick restart. That file is the next option. |
| **Checkpoints stay frequent, and store a leaf as a patch on its earlier record** (b34a161) | Chosen. The tree, the editor, the rebuilder and recovery do not change. A cached patch is the unsaved change at its own size. |
| Leaves go out every second, and interior pages and the header every ten | Not built. By the breakdown below it would save about 2.3 MB/s. A restart would then replay ten seconds of steps, some 100,000 reads on a disk that does 3,000 a second. |

A patch is the byte patch that transfers already had for values, applied to a flat form of the page that has cell lengths
in place of cell ends. The saver finds the earlier record by key in the last header's tree, so no page remembers where it
came from.

The one-owner rule turned out not to matter. A segment's use is a sum, and a record counts once for each page that builds
on it. Writing a page adds its whole chain, and dropping one subtracts its whole chain. Two halves of a split may share a
base. This replaced the bitmap, the per-page lists in `Lifetimes` and the birth groups.

## A map of places

Not built. Without one, moving a leaf rewrites its parent, but that is a patch of about 20 B on a parent that is mostly
being written anyway: 0.3 MB/s in the breakdown. A map would take 8 B of memory for each page, 400 MB at 200 GB, and a log of
its own.

## Codec and block size

23,000 real leaves after three shifts, one core of a busy machine. The ratio is against 4,096 bytes.

| | Ratio | Pack, unpack, µs a block |
|---|---:|---:|
| lz4 | 2.49 | 6.6, 0.9 |
| zstd -1 (fast) | 3.07 | 10.1, 3.0 |
| zstd 1, the page's image | 3.74 | 16.3, 6.3 |
| zstd 1, the flat form | 3.91 | 15.8, 6.3 |
| zstd 3 | 3.87 | 19.2, 6.6 |
| zstd 1, 4 leaves together | 4.83 | 46, 18 |
| zstd 1, 16 leaves together | 5.32 | 175, 54 |
| **zstd 1, a dictionary of 16 kB** | **4.89** | **11.6, 5.4** |
| zstd 3, a dictionary of 16 kB | 4.89 | 16.7, 5.2 |
| zstd 1, a dictionary of 110 kB | 4.73 | 13.4, 6.5 |

lz4 cannot reach 0.4 of the data. Groups of leaves triple the cost of a miss for what a dictionary gives free. I expected
the large dictionary to win, and it lost both ways.

One dictionary for the database fails on a snapshot, which arrives in key order: it would be trained on the first table
alone. So there is one of 8 kB for each first byte of the key, shared where another's does as well. They ride in the header,
which is already checksummed and kept twice.

## What each step gained

`churn_measure`, which runs one store with a modelled system cache, on `freight` with a cache of 4% of the data. Small
sizes overstate both rates, since Zipf's head is a smaller share there.

| Step | Size | MB/s written | Reads/s | Peak file / keys and values |
|---|---:|---:|---:|---:|
| Patches, zstd, segments; the cleaner rewrites pages whole | 1,000 MB | 10.4 | 3,100 | 0.40 |
| With dictionaries, the room that they save given to the cleaner, and moved leaves patched again | 600 MB | 8.2 | 3,750 | 0.40 |
| The cleaner copies records (394aa65), and 70% of the cache is for records | 1,000 MB | 8.7 | 2,790 | 0.37 |
| Records in rings, which count their real memory (9cd9029) | 1,000 MB | 8.0 | 4,020 | 0.37 |

The first two rows are of b34a161 before and after its dictionaries. A row changes only what it names, but sizes differ, so
compare within a size. The heap's figure is flattering: it used a third more memory than it counted.

Bytes at 600 MB with dictionaries, over 81 s:

| Record | Count | Mean bytes | MB |
|---|---:|---:|---:|
| Leaf, patch | 1,231,000 | 123 | 145 |
| Leaf, whole | 156,000 | 847 | 126 |
| Leaf, moved by the cleaner | 258,000 | 544 | 132 |
| Parent of leaves, patch | 314,000 | 234 | 70 |
| Parent of leaves, whole | 32,000 | 3,250 | 100 |
| Parent of leaves, written only for the cleaner | 14,000 | 1,900 | 24 |
| Higher pages, written twice | 14,000 | 2,580 | 33 each |

## The settings

Each changed alone, in that same run.

| Setting | MB/s | Reads/s |
|---|---:|---:|
| Two patches on a leaf, eight on a parent, 60% of the cache for records | 8.23 | 3,748 |
| One patch on a leaf | 9.58 | 3,360 |
| Three | 8.30 | 4,030 |
| Four, smaller | 7.86 | 4,461 |
| Sixteen on a parent | 7.88 | 3,913 |
| 75% for records | 9.81 | 2,935 |
| 45% for records | 9.33 | 5,229 |
| Moved leaves are not cached | 8.98 | 2,791 |

Reads decide whether a follower is in step at all, and writes only how long its disk lasts, so the cache went to 70% records.

That was not enough. At 12 GB with 108bb37 the follower held on at 2,000 MB and not at full size: it sat at the disk's limit,
2 to 15 s behind. Once late it got worse, because its reads pushed the records that it would patch out of the system's cache,
and it wrote pages whole. A second round, at 500 MB, looked only at what the cache keeps:

| Setting | MB/s | Reads/s |
|---|---:|---:|
| As it was | 9.25 | 3,915 |
| 80% for records | 10.42 | 3,256 |
| That, and finer steps in how long a small record stays | 10.25 | 2,621 |
| 80%, and a full ring takes a larger record than usual only now and then | 10.27 | 2,766 |
| The same with a threshold below the usual size | 10.71 | 4,331 |
| Both | 10.40 | 2,333 |
| Both, and one patch on a leaf (b79137b) | 11.11 | 1,649 |
| That with patches of up to 400 B, not 160 | 11.48 | 2,342 |

The booking index's leaves are twice the usual size and are asked for least, so the clock had been spending a fifth of its
memory on them. With b79137b the follower at 12 GB needed about 1,200 reads a second, and wrote 9 MB/s. But at 2,000 MB its
16 MB for pages made checkpoints so frequent that a catch-up took 25 s, where it had taken 9. So the share went back to 70%
(a49b3be).

## What failed

- **I took the cleaner for a small cost,** since the hot data is a sixth of the file. It moved more leaves than were
  rewritten for their own sake, and each move unpacked the leaf, read a base that was seldom cached, and then pushed a
  wanted record out of the cache. It now copies records without unpacking them.
- **Records on the heap** took about half as much again as their size. A follower with a cache of 120 MB was killed at its cap
  of 208. They now lie in rings.
- **A segment was dated by the checkpoint that wrote it.** A pin of one key then kept all 8 MB of the next checkpoint, and
  `--pin-mb 4` ended it. A segment is now as old as its oldest page.
- **Thread-local buffers** corrupted pages in the simulator, whose tasks share one thread and yield at locks.
- **Superseded staged pages** share blocks with live ones, so freeing segments and punching holes still left 1.26 times a
  fresh copy after short contacts. The sparsest staged segments are now rewritten.
- The new layout showed a fault in amending: a repair's leaf that began in a damaged range asked the damaged parent
  whether it could be amended, and the follower never converged.
- **A ring that grew left its old buffer in the heap,** and one primary in three was killed while it loaded 12 GB. I first
  blamed the page pool, and made it trim sooner; the heap's own figures then showed the rest (abd07b0).
- A review found eight more faults, all in the cleaner and the recount. The worst was that a pass frees nothing until it
  ends, so converting a 0.1.0 file could fill a disk.

## The whole case, at first

These were the first whole runs, at b79137b and a49b3be. [The next entry](the-field-return.md) starts from them. Against the targets, at 12,000 MB:

| | Target | Measured |
|---|---:|---:|
| Back in step | 25 s, 107 MB | 111 s in one whole run and not by 120 s in the other; 60 to 92 s after less following; 115 to 129 MB |
| Lag p99, following | 600 ms | 0.38 and 1.25 s in the whole runs, and up to 3.3 s after a return |
| Cores, and MB/s written | 0.5, 6 | 1.0 to 1.1, 8.2 to 9.7 |
| Room, and after a week (1,000 MB) | 0.4 | 0.32 to 0.34, and 0.43 |
| Serves after a crash | 5 s | up to 11.9 s |
| Uniform overwrites: MB/s, and lag p99 | 30, in step | 62, 3.8 s |

**I tuned on short runs and on following, and ran the whole case last.** An earlier build (108bb37) first got level in 39 s, but did not
stay so. At 2,000 MB a return took 9.4 s at 9cd9029 and 17.4 s at a49b3be, and uniform overwrites had written 32 MB/s on an older build. In between, the cleaner
was given more to do and the benchmark's cache was changed. I have not separated those causes. At 1d8c49b the 2,000 MB return took 13.0 s.

Once the body was applied, the follower read about 3,000 times a second, which is its disk's limit, on 1.0 to 1.2 of its 2 cores. So cold reads are the next
thing to cut. The whole run that passed gave records more of the cache (b79137b) and read 1,490 times a second while following, against 2,160 in
the one that failed (a49b3be). That is one run each on different machines, but a49b3be may have been a mistake.

## What came after

- [The return and the restart](the-field-return.md), with the cache's policy, and patches that a step makes.
- [The cleaner](cleaning.md), and data that does not compress.
- [Staging](cheap-staging.md), [page sizes](page-size.md) and [allocators](allocators.md).

The header still lists every segment, about 12 B each, so it costs the file's size and not what changed. [At 60 GB](at-size.md#the-other-suspects) that is 0.18 MB.
