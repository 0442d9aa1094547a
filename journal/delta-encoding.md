# What a delta carries

Whole changed leaves cannot keep a ship in step: they need 115 Mbit/s live, and the link has 50.

All figures are from `transfer_measure`: two stores in one process, one thread, packed chunks only (no frames, no
TLS), on a shared 32-core AMD EPYC virtual machine with a load average of 12 to 40 unless one is given. Bytes do
not depend on the load. CPU times do, by up to half; each is one run unless two are shown.

## Options

`freight`, 2,000 MB, seed 11, 15,000 commits/s. The yardstick is 149 MB a shift and 5.5 Mbit/s.

| Option | Commit | Snapshot MB | One shift MB | 50 ms steps, Mbit/s | 1 s steps, Mbit/s |
|---|---|---:|---:|---:|---:|
| Whole leaves, zstd -3 | de64d45 | 357.6 | 79.1 | 115.1 | 70.6 |
| Cells by stamp, values patched in live steps, zstd -3 | ffa7dcd | 357.6 | 40.0 | 3.48 | 2.47 |
| **The same, packed as columns** ([packing.md](packing.md)) | 747fa9b | 154.5 | 17.2 | 1.69 | 1.09 |

| CPU for the shift, s | Encode | Pack | Unpack | Rebuild |
|---|---:|---:|---:|---:|
| Whole leaves | 0.46 | 1.33 | 0.26 | 0.84 |
| By stamp | 0.55 | 0.97 | 0.21 | 1.80 |
| As columns | 0.48 | 1.16 | 0.67 | 1.87 |

Copying from the base doubles the rebuild, because each held leaf is read and checked first. It still ends before
the link, which needs 2.75 s for 17.2 MB. Real processes (`tidemark bench catch-up --seed 21`, f4f7df4, load 37)
were in step after 4.34 s and 18.2 MB.

Patching values in live steps is worth 46%: at 200 MB, 50 ms steps take 1.55 Mbit/s with the base and 2.86 by
stamps alone (`--no-base`). It doubles the encoder's CPU, 0.063 of a core against 0.029, which is paid once for the
whole fleet. Small edits of large values fall from 6.6 Mbit/s to 0.03.

## Two things that the stamp rules alone get wrong

**A delete resent its neighbour.** The rules stamp the cell after a deleted one, so its whole value travelled in
place of a key. This was seen by arithmetic before the tree format was fixed, so it was never measured. A cell now
remembers when its value was written, in 8 bytes that only a restamped cell has. Keeping the logarithm of the age in
spare bits was the first idea, and fails in the commonest case: data loaded just before the base and restamped long
after.

**Long keys cost 1.5 times the yardstick** in a sparse delta (`long-keys`, 100 MB, a hundredth of a shift), though
only 0.23 times in a whole shift. Only a run with a small delta showed it. Each changed page sent a bound of hundreds
of bytes, and each key a folder name, that the receiver already had. A long bound is now named by 7 bytes of the
hash of the held page that starts there, and a key can borrow the cursor's prefix (bbfb52d). That gave 0.96 times,
and 1.07 times for 0.003 of a shift. Bodies of 750 commits by stamps alone went from 2.05 to 1.17 times; live steps
have the base, and take 0.16 times.

## A hash does not name one page

Cluster seed 10016007, one of 100,000, refused a sound delta twice and took a snapshot. A page's hash covers neither
its range nor its own birth. So all empty leaves have one hash, and so do chains of only children, with like births, that
end in one. When a page absorbed the first of two such neighbours, its bound was named by the tag of the second, and
the receiver stopped at the first. No read was wrong, but a delta file has no snapshot to fall back on, and every new
file was refused too. The random histories had missed it: it takes long bounds, ordered inserts and then deletes.

The encoder now tags only a page that has a key, since a key lies in one page of each level. The format is unchanged.
A leaf is judged by comparing its hash with the empty leaf's, because reading it would add a read for each changed leaf
of a sparse delta. An interior page is read. Asking only the cache would be cheaper, but a resumed body must have the
same chunks whatever is cached.

| | Before | After |
|---|---:|---:|
| Histories that fail, of 20,000 (`TIDEMARK_HISTORIES=4000 build/transfer_test --gtest_filter='Keyless*'`) | 230 | 0 |
| Rounds with a refusal, of 120, on real processes with 1,006-byte keys | 5 | 0 |
| `long-keys`, 0.01 shift, MB | 0.150 | 0.150 |
| The same with empty caches (`--cold`), reads by both stores | 3,905 | 4,262 |
| `long-keys`, 50 ms steps with the base, Mbit/s | 1.835 | 1.835 |
| The same by stamps alone (`--no-base`) | 13.18 | 13.24 |

The `long-keys` runs are of 100 MB, seed 31, in `/dev/shm`. The added reads are not asked for ahead, and were not timed
on a disk. `freight` sends the same bytes as before.

The other uses of a hash were read for the same mistake. Mending matches a range and a hash, and keeps the local birth.
A parent and its only child have one range, but their levels are hashed. A rebuilt page or large value is shared only with
the one in the same position. The cache and the search for replaced pages go by place.

## Other shapes

200 MB, seed 31, f4e78e5. Bytes as a multiple of the yardstick; the target is 1.15.

| Workload | One shift | 0.01 shift | 50 ms steps | Rebuilding live, cores (load over 60) |
|---|---:|---:|---:|---:|
| uniform | 0.92 | 1.05 | 0.90 | 0.35 |
| churn | 0.81 | 1.07 | 0.97 | 0.86 to 1.10 |
| purge | 0.89 | 0.89 | 0.92 | 0.02 or less |
| long-keys | 0.21 | 0.85 | 0.16 | 0.39 |
| large-values | 0.88 | 1.00 | under 0.01 | 0.01 |
| rewrite | 0.93 | 0.93 | 0.97 | 0.02 |

A week of `freight` at that size is 20.6 MB, 0.05 times the yardstick, against 15.4 MB for the first snapshot.
`churn` changes four scattered keys a commit, so a follower makes and hashes 80,000 pages a second. A longer pace is
the remedy: at 100 MB, steps of 1 s took 0.33 of a core where 50 ms took 0.78.

## Page size and seal interval

`freight`, 2,000 MB, seed 12, 747fa9b.

| Page | Shift MB | Shift rebuild, s | 50 ms steps, Mbit/s | Encoding, cores | Rebuilding, cores |
|---:|---:|---:|---:|---:|---:|
| 2 KiB | 17.46 | 2.12 | 1.73 | 0.10 | 0.31 |
| **4 KiB** | 17.19 | 1.76 | 1.69 | 0.12 | 0.40 |
| 8 KiB | 17.04 | 1.54 | 1.66 | 0.12 | 0.50 |
| 16 KiB | 16.97 | 1.12 | 1.64 | 0.14 | 0.70 |

Once cells are copied, page size moves the bytes by 3% and only CPU is left to decide. 2 KiB is cheapest live, but
cannot hold a 1,024-byte key and is half a filesystem block.

| Step | Mbit/s | Pages a second | Encode and pack, cores | Unpack and rebuild, cores |
|---:|---:|---:|---:|---:|
| 10 ms | 2.64 | 35,700 | 0.26 | 0.67 |
| 20 ms | 2.15 | 30,800 | 0.21 | 0.55 |
| 50 ms | 1.69 | 24,900 | 0.16 | 0.42 |
| 100 ms | 1.49 | 21,100 | 0.13 | 0.34 |
| 200 ms | 1.34 | 17,500 | 0.10 | 0.27 |
| 1 s | 1.09 | 10,900 | 0.06 | 0.18 |

Every interval fits the link. On real processes, `tidemark bench live --seconds 25 --seed 52
--primary-option=--seal-interval=TIME` at 09cf72f, one run each at a load average of 19:

| Seal interval | Lag p50, ms | Lag p99, ms | Mbit/s | The follower's cores | The primary's cores |
|---:|---:|---:|---:|---:|---:|
| 10 ms | 14 | 23 | 2.85 | 0.58 | 0.89 |
| 20 ms | 24 | 37 | 2.29 | 0.46 | 0.83 |
| **40 ms** | 41 | 63 | 1.87 | 0.37 | 0.77 |
| 100 ms | 78 | 135 | 1.55 | 0.34 | 0.73 |
| 200 ms | 141 | 243 | 1.40 | 0.28 | 0.71 |

The follower's half a core rules out 10 ms, and the lag of 100 ms rules out 100. Both 20 and 40 ms meet every target here,
but 40 ms has used 0.51 of a core on a busier machine, so 20 ms leaves no room.

A profile of live steps showed waits for memory in every function, and no one function to blame. Fetching all the
lines of a held page at once, and hashing a new page as soon as it is made (f4f7df4), took rebuilding from 0.210 and
0.216 of a core to 0.194 and 0.198, and encoding from 0.075 to 0.064 (400 MB, pairs run together).

## Reading ahead

The encoder asked for the changed leaves of 16 parents at once ([parallel-rebuild.md](parallel-rebuild.md) widened that). The rebuilder first skims a chunk's bounds, once for
the lowest interior level and once for the leaves, which is why a page's bound comes before its entries and never
depends on a held cell. `freight`, 1,000 MB, `--cold`, f4e78e5, elapsed seconds with a load average of several
hundred at times:

| | Encode | Rebuild |
|---|---:|---:|
| With the calls removed | 4.55, 5.64 | 3.23, 3.96 |
| **Reading ahead** | 0.73, 0.72 | 0.97, 0.93 |

## Not built

- **Patches in a catch-up.** The source has no base, so a changed shipment resends fields that never change, about
  210 of its 256 bits. A cell could record how much of its value has stood since which version. From the cost of
  each column that would save about 15% of a shift, or 0.4 s, for a change of the tree format and ten more bytes in
  every rewritten cell.
- **Compression context carried from step to step.** Table descriptions are about a tenth of a 50 ms step, and the
  link has thirty times the room. Without context, any step can be forwarded to any follower.
