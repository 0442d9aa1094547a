# How cheap a follower's page can be

Read `irregular-data.md` with this: shapes and steady fields gain nothing on irregular records. The prototypes were too rough to keep.

**A delta's page can fall from 47 to 13.5 µs, a snapshot's from 39 to 3.2, and following from 0.37 to 0.15 cores** (measured, `freight`, one thread).
The largest cost is zstd. Hashing is not the limit.

Figures are **measured** unless marked **reckoned**. The code is d81a6e7c. Recorded bodies were applied to an aged follower with a cache of 4%, and every root was checked.
Sizes were 2 GB of `freight`, 1 GB of `dispatch`, and 0.5 GB of the others. Times are processor time, the median of three or five runs side by side, with the system's cache warm.
The machine's speed varied by a quarter, so trust the ratios.

## Today, and the roofline

| `freight`, follower, µs a page | Delta | Snapshot | Steps |
|---|---:|---:|---:|
| Compressing | 15.2 | 14.2 | 1.5 |
| Expanding held leaves | 4.9 | 0.1 | 4.6 |
| Unpacking chunks | 5.4 | 9.6 | 0.5 |
| Building and copying | 8.4 | 10.2 | 3.2 |
| Hashing | 3.6 | 2.0 | 2.3 |
| Patches and caches | 3.0 | 0 | 3.2 |
| Kernel, allocation, locks, the rest | 6.7 | 3.1 | 2.9 |
| **All** | **47** | **39** | **18** |
| Unavoidable: read, assemble, hash, write (reckoned from the prototype's stages) | 4.5 | 1.9 | 4.2 |
| Best prototype | 13.5 | 3.2 | 7.4 |

| Source: encode + pack, µs a page, one run | Delta | Snapshot | Steps |
|---|---:|---:|---:|
| `freight` | 7 + 13 | 20 + 26 | 2.9 + 1.2 |
| `dispatch` | 18 + 19 | 14 + 55 | 3.5 + 1.4 |
| `churn` | 13 + 13 | 14 + 26 | 2.7 + 0.7 |
| `uniform` | 5 + 2 | 16 + 14 | 2.5 + 0.2 |

## What the prototypes gave

Z, shapes and one pass are items 1, 2 and 4 below.

| | Today | Z | Z, shapes | Z, one pass | All three |
|---|---:|---:|---:|---:|---:|
| **Delta, µs a page:** `freight` | 47 | 43 | 25 | 28 | **13.5** |
| `freight` at 8 GB, half a shift | 46 | | 24 | 26 | 12.3 |
| `dispatch` | 82 | 79 | 43 | 45 | 22 |
| `churn` | 68 | | 68 | 51 | |
| `uniform` | 22 | | 19 | 7.4 | |
| **Snapshot, µs a page:** `freight` | 39 | 30 | 17 | 27 | 15 |
| `churn` | 62 | | | 39 | |
| `uniform` | 30 | | | 11 | |
| **Steps, cores:** `freight` | 0.37 | 0.34 | 0.25 | 0.24 | **0.15** |
| `freight` at 8 GB | 0.38 | | | 0.30 | 0.19 |
| `dispatch` | 1.9 | | 1.1 | 0.90 | 0.55 |
| `churn` | 5.0 | | 4.5 | 1.3 | |
| `uniform` | 0.43 | | 0.39 | 0.14 | |

The last three rows force ordinary steps, where a real follower would go blind.

Items 1 and 2 also ran in the real program. No checked answer was wrong.

| | Today | Z | Z, shapes |
|---|---:|---:|---:|
| One run, three followers of one primary: seeding 2 GB, core-seconds | 20.5 | 15.4 | **9.4** |
| Following `freight`, cores | 0.48 | 0.48 | **0.30** |
| `dispatch`, with a cache that holds its hot pages | 0.32 | 0.31 | 0.28 |
| `churn` at 300 MB, likewise | 0.48 | 0.46 | 0.48 |
| Two runs each of `bench field` at 3 GB (the first without Z): return, s | 14.2, 11.9 | | **9.4, 7.8** |
| Directory, MB | 897, 908 | | 536, 536 |
| Cores before leaving | 0.47, 0.45 | | 0.45, 0.40 |
| Cores after the return | 0.65, 0.47 | | 0.30, 0.32 |
| Reads a second before leaving | 1,041, 1,120 | | 1,243, 1,281 |
| Reads a second after the return | 976, 1,148 | | 263, 400 |

I did not trace why the minute before leaving gained so little. I did not reproduce a full core on `churn` or `dispatch` with a large cache.

## The design, ranked

### 1. Clear the vector registers after each checksum

ISA-L 2.30's AVX-512 CRC routines return without `vzeroupper`, as their disassembly shows. Code that runs afterwards is slower: unpacking `freight`'s snapshot took 12.8 µs a page, and 8.0 with the fix.
The fix is a dozen lines in `base/hash.cpp`. Alone it takes 8% off a delta, 23% off a snapshot, and 0 to 11% off steps. It costs nothing elsewhere. Only this Intel processor was tried.

### 2. Shapes: store regular leaves as columns

A shape is a dictionary that holds a table's constant text and each field's kind: decimal, hexadecimal or word. A leaf is then columns of packed bits. Leaves that fit no shape go to zstd as now.

| Bytes; pack, expand in µs | zstd | Shapes |
|---|---|---|
| `freight` | 829; 10.6, 4.4 | **395; 2.0, 1.2** |
| `dispatch` | 1,003; 15.5, 3.5 | 605; 2.1, 1.4 |
| `counters`, which I did not design for | 1,169; 17.2, 3.5 | 705; 1.9, 1.1 |
| `churn`, `purge`, `long-keys`, `uniform` | | No gain |

Alone it takes 42% off a delta, 36% off a snapshot, and 40% off steps. It also halves the stored bytes. So the hot leaves at 200 GB, now 4 to 6.5 GB, should fit the record cache (reckoned).
It is a new record method, so the data file's format changes, but no hash and nothing on the link. The prototype is about 600 lines and needs AVX2.

**The risk is that these workloads are perfectly regular.** One row with an extra field sends its whole leaf to zstd, and free text is not compressed. `dispatch` fitted only after I changed how hyphens are split.
The product needs a shape for each row. Try it on a sample of the user's records first.
Under the address sanitizer, 59,000 altered leaves came back exactly and 475,000 damaged records crashed nothing. I did not run the product's tests.

### 3. Stored leaves, for fast links

One new instruction carries a leaf's record as it lies. The follower expands it, hashes it and writes the same bytes. The body stays in key order, so this is no new route, and resuming should work as it does.

| `freight` | MB | Source, µs a page | Follower |
|---|---:|---:|---:|
| Packed snapshot, today | 155 | 46 | 39 |
| Stored, zstd | 410 | 4.3 | 7.4 |
| **Stored, shapes** | **199** | **1.3** | **3.2** |
| A shift's delta, stored, shapes (packed: 17.4 MB) | 49 | 3.1 | 3.5 |

The dictionaries must travel too, so it does not suit slices. The source folds patches, since the record below one holds deleted text.
It also cures the next limit, which is the source. With a cheaper follower, one seeding took 31 s against 25, with the source held at one core. I did not trace that.

### 4. One pass, for bodies and steps alike

It expands the held record, copies runs of cells straight into the new image, hashes sixteen at a time, and appends a record. Patches come from the known copies, with no search.
No leaf becomes a `Page`, and none waits for a checkpoint. Most runs also read every new leaf back and checked it.

Alone it takes 28% off a delta, 19% off a snapshot, and 27% off steps. It is the only item that helps `churn` and `uniform` much.
With shapes, a cache of expanded leaves gained nothing (0.157 cores either way). So it could replace the amender's leaf path, the delta in memory, and the follower's own pending leaves. Blind steps stay.

It writes more while following: 3.9 MB/s against 1.5, all of which must be cleaned. **Its figures flatter.** It has no log, record cache, read-ahead, cleaner, space accounts, resuming or large values.
It does not hash held leaves, which would add 2.3 µs a page. Its interior checkpoint is a stand-in. Build it last, if 200 GB still misses.

### 5. Steady fields: fewer bytes, with no base

For some spans of keys, the source notes when a key was last inserted, and when each field last changed in an overwrite. A delta sends the other fields as `~`. **Today's rebuilder accepts that unchanged.**

| A shift, by the product's packer, MB | `freight` | `dispatch` |
|---|---:|---:|
| Today | 17.40 | 24.04 |
| **256 spans; root checked** | **14.65** | **20.72** |
| 4,096 spans; root checked | 14.32 | 20.65 |
| Exact base | 14.09 | 16.86 |
| Stamps rounded to 2,048 commits; only packed | 16.03 | 21.11 |
| That, and 256 spans | 13.28 | 17.79 |

So 14 to 18% is practical with no change to the tree. I derived the notes from the base; noting them costs a comparison in each overwrite, which was not timed. Relays need them too, and one edit of a steady field spoils it for its span.
A quarter needs coarser stamps as well, which changes the tree format and what a key's version means. I would not do that.

## At 200 GB (all reckoned)

I scaled the journal's figures by my ratios. Nothing larger than 8 GB ran, and no disk was at its limit.

| | Today | Items 1, 2 | And 3, 4 | And 5 |
|---|---:|---:|---:|---:|
| Return: core-seconds for 8.2 million pages | 490 to 820 | 260 to 430 | 140 to 235 | |
| The body is applied after, s (link: 242) | 378 | 265 to 290 | 265 | 225 |
| In step after, s | 538 | 320 to 350 | 320 | 270 |
| Seeding: follower's core-minutes | 52 | 24 | 3 to 4 | |
| Seeding a depot, bound by its link and disk | | | 3 minutes | |
| Following, cores | 1.3 | 0.8 to 0.9 | 0.3 to 0.65 | |

Items 1 and 2 make the link the body's clock. **The tail is the weak figure:** it was bound by the disk, and I assumed that halving the records halves it. Seeding a ship stays at its link's 43 minutes.
If the user's data fits no shape, items 1 and 4 still take 40% off a delta.

## What did not work

| Idea | Result |
|---|---|
| zstd 1.5.7 | The same bytes and times |
| lz4 with an attached dictionary | Packs 15% quicker, for 56% more bytes |
| zstd at level −3 | Packs 28% quicker, for 52% more |
| No compression | 16 µs against 28 in one pass, but 3.4 times the writes: 215 s of disk at 200 GB (reckoned) |
| Every changed leaf as its new bytes on its base | 20 µs against 28, but 1.5 times the writes, and each base stays |
| Unpacking rows in place | No gain after item 1. Unpacking is the largest part left, at 5 µs. |
| Composing eight steps | 10% |
| Steps of 960 ms | 24%, which `--pace` gives already |
| Hashing interior pages incrementally | Not built: about 0.02 cores (reckoned) |
| Sixteen hash lanes, huge pages | The product has both |
