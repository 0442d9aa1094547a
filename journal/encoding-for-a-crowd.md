# Three hundred returning ships (d81a6e7c)

**Narrowing works, but misses the target. Let each relay encode from its own tree, and make its cache hold the hot leaves.**
Today's ship misses the target below seven hours away even from a perfect source (simulated).

## 1. How a delta grows (measured, one run)

This is `freight` at 2 GB, with absences scaled. For 200 GB, multiply bytes by 84 and pages by 94.

| Absence | 10 min | 40 min | 6 h | Day | Week |
|---|---:|---:|---:|---:|---:|
| MB | 1.14 | 3.44 | 17.4 | 51.1 | 201 |
| Thousand pages | 32 | 57 | 90 | 172 | 532 |
| Encoding, core-seconds | 0.7 | 1.4 | 3.5 | 8.7 | 31 |
| Distinct stored MB | 42 | 75 | 115 | 195 | 545 |
| **A relay's reads:** today | 1,444 | 3,442 | 4,034 | 4,876 | |
| With the shapes of page-costs.md | 2,840 | 4,736 | 5,305 | | |
| **Shapes, 70% of the cache for records** | **117** | **402** | **681** | | |
| No shapes, twice the cache, 70% | 51 | 221 | 785 | 1,623 | |

A week's delta is a snapshot. Nearly all scattered reads are of the last three hours' leaves.

Reads are the product's encoder's, on a follower with a 4% cache, counted in my model of an empty system cache. They imply 1.3 to 2.4 MB/s (reckoned) where [the large crowd](0.5.0-large-crowd.md) saw 1.7.

**Shapes alone make it worse.** Smaller data makes `records_share()` (`page_file.cpp:31`) cut the records' share to about a third.

## 2. Narrowing and merging (measured)

I see no way to merge today's bodies, because copied cells have no keys. So I also built **layers**: a delta's rows, with each page's bounds and each entry's age. Merging layers gives an ordinary body.

The unchanged Rebuilder, with chunk checks, gave the right root for **162 narrowed or merged bodies, and 132 more that were cut and resumed**. They covered seven workloads.

| Six hours: MB; µs a page | Direct, cached | Narrowed from a day | Merged |
|---|---|---|---|
| `freight`, 2 GB | 17.40; 20 | 17.39; 38 | 17.38; 32 |
| `churn`, 100 MB | 13.16; 20 | 13.13; 23 | 13.15; 25 |
| `purge`, 100 MB | 5.24; 45 | 5.24; 44 | 5.23; 59 |

Narrowing itself takes 2 to 3 µs. The rest is packing, and unpacking the whole wide body.

| Trap | Answer |
|---|---|
| Bounds "as held" | Only exact-base bodies have them. Refuse those, and bodies with patches. Other bounds pass unchanged. |
| Hash tags | Old ones hold, but none can be added: `long-keys` cost up to 28% more. |
| Deletes | Stamps suffice. |
| `written` | A new stamp on an old value becomes Restamp. |
| Large values | Recount the chunk's pages. My merger overflowed a chunk until it could cut inside a leaf. |
| Chunk checks | A birth is known only at Close. Keep pages that span chunks, and cut only where the wide body did. |
| Resuming | A body hides most keys, so the rest toward a newer target came from the encoder. |

## 3. The alternatives (simulated at 200 GB)

Absences are log-uniform. The ship is **a future one** (reckoned): 100,000 pages a second, the blind delta of [the run at 200 GB](0.5.0-at-200-gb.md), and no waiting for its disk. Relays' links never bind. Their reads are extrapolated where the table is blank.

Each pair is (i), (ii). Reads are the primary's records before its cache. Line counts are guesses.

| Design | Slowest time / link | On time, % | Primary: mean cores; MB/s | Code |
|---|---|---|---|---|
| Perfect source | 2.1, 2.1 | 100, 100 | | |
| Wider sharing, a queue | 3.9, 3.4 | 0, 24 | 1.8, 1.4; 47, 69 | +100 |
| One scan, several packers | 5.2, 20 | 0, 1 | 2.5, 3; 36, 62 | +400 |
| Two standbys too | 2.3, 2.3 | 7, 97 | 5 among three; 151, 182 | +300 |
| Narrowing on demand | 3.9, 2.7 | 0, 84 | 2.4, 1.2; 90, 57 | +300 |
| Kept bodies, narrowed | 2.4, 2.5 | 84, 87 | 3; 153 | +600, −400 |
| Ranges on 16 relays | 2.1, 2.1 | 100, 100 | 0 | +1,000: joint versions, links, blame |
| File order | 8.2, 8.3 | 0, 0 | 0 | +600: a sort |
| Days of steps | 8.1, 8.4 | 14, 12 | 0 | +200, and 136 GB |
| Merged layers | 2.2, 2.2 | 99, 99 | 0.2 to 1.1; 73 (reckoned) | +900, −400 |
| Own tree, today's cache | 6.1, 6.1 | 52, 53 | 0 | +150, −400 |
| **Own tree, either fixed cache** | **2.1, 2.1** | **100, 100** | **0** | **+150, −400** |
| The same, today's ship | 5.0, 5.0 | 44, 46 | 0 | |

The limit allows 2.2 at ten minutes. Three cores encode only about 15 MB/s (reckoned), so bodies made on demand come late, and kept ones are stale.
Layers ignore the relay's cache, but always cost each relay 17 Mbit/s and 50 GB (reckoned).

## Recommended design

1. A delta comes from the ship's own source, from that node's tree, with the ship's own floor. No request climbs.
2. A relay is *ready* if it is in step, warm, and encoding no long body.
3. A returning ship goes to the nearest ready relay. A relay that is not ready redirects it. If none is ready, the shortest job goes first.
4. That relay also keeps the ship's tail.
5. The primary encodes only for its direct relays, on three threads, with a queue.
6. Only snapshots are shared and copied. Delete crowds, floor costs and `is_cheap`.
7. A relay's record cache holds three hours' changed leaves. Use shapes, or 16 GB of cache. Either way give records 70%.

A ship must read the same leaves with the same cache and disk, so it needs rule 7 too (reckoned). Keep layers in reserve.

**I am unsure of:**

- The ship. Its assumed speed is three times today's, and leaves only 4% to spare at ten minutes. A cold ship misses.
- Data that fits no shape, or has no hot set, as `churn`. I expect relays and ships both to be disk-bound.
- Scale. Nothing ran above 2 GB, on a capped disk, or beside readers. Test one relay at 200 GB first.
- Whether 300 ships can reach 300 relays. One relay can feed about two.
- Who makes blind tails for a ship a minute. The primary signs patches, and I did not count that.

The prototype and the simulation were too rough to keep.
