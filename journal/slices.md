# Slices: clipping the tree, and feeding it to ships

A ship needs about 0.5% of a region, but every follower holds and receives all of it: 65 to 80 GB of disk, and 490 to
1,780 GB a month. A slice is a set of key ranges, and its follower is to hold those keys and no others.

The first half is about `clip`, in `src/transfer`. The second is about [the way from the primary to a ship](#feeding-them).

## Options

| Option | Outcome |
|---|---|
| Keep the real root, and replace unwanted subtrees by their hashes | Rejected on an earlier prototype's figures, not built again. Live, the hashes took 220 kbit/s beside 37 of data, and each edge gives away a leaf of other people's records. |
| Keep a second tree for each slice, by replaying its commits | Not built. Its shape depends on its history, so a relay could not derive it from a version, and the primary would store 2,000 trees. |
| Clip each range, keep births and stamps, and join the results under new pages | Chosen. The tree format, the rebuilder and the store did not change. |

The details decide the signed hash, so a test pins one root. They are free to change until slices are released.

- **Separators.** A copied page keeps only those between two kept children, which lie inside the range. The pages above
  use the ranges' starts. None is rewritten, so no copy can overflow.
- **Further levels** are packed greedily from the starts alone, so they have the same bounds in every version. They take
  the real root's birth. One range needs none, and no range at all is one empty leaf.
- **Bounds longer than a key** are rounded up to the next possible key. `[k, k\0)` is such a range when `k` has 1,024
  bytes, and a follower refuses a separator that long. The value rounds to 1,024 bytes, which also gives one set of keys
  one hash. `clip` rounds again for small pages.
- **A child that begins exactly at a range's start is copied** though it is wholly inside. The first range's left edge
  begins at the empty key in the clipped tree. An encoder that found it damaged would name that key, and the store
  would look for the damage in the wrong place.

### What still shows of the outside

A common prefix shows nothing, since each copy is filled afresh from the kept keys. A separator is a prefix of the key
that was on its right. If that key is outside and the separator inside, the separator is also a prefix of the range's own
end, which the holder knows. If the key on its left was outside, the separator's length shows how much that key shared
with the range's start. So a holder can learn that a neighbour existed, and how much it shares with a bound, but no other
byte of it. Births, stamps, the tree's height and the fill of edge leaves show roughly how large the neighbours are and
when they changed.

## Checks

1,500 random histories of ten versions passed; the suite runs 60. After each body a real store has the right root, exactly
the slice's keys, no separator outside, and a clean `verify`. That holder then encodes for a second one, and must make
**the same bytes** that it was sent. It holds nothing from outside, so this shows more than a search for a marker would.
Another test changes the text of all outside keys and values, and gets identical bodies.

Four planted bugs were each caught: one outside cell kept, an old birth for an emptied leaf, no rounding for small pages,
and damage named by the wrong key. Without rounding, no page held two ranges, and levels were added until the machine's
memory was gone. That now aborts. Run planted bugs under `ulimit -v`.

## Costs

These are **processor times** of one thread, on an AMD EPYC whose 32 cores had a load of about 70. The stores hold 300 MB
in four levels of 4 KiB pages, with a cache of 512 MiB. A step is 10 s at 15,000 commits/s. Each figure is the median of
five steps, with the worst in brackets. The ranges are evenly spaced, and hold 0.5% of the keys (in `freight`, of the
shipments), or nothing. The program is `tests/transfer/clip_costs.cpp` in the commit "Measure clipping, and try floors
for a change of slice".

| Workload | Ranges | Clip and hash, ms | Encode, ms | Pack, ms | Packed bytes | Pages made |
|---|---:|---:|---:|---:|---:|---:|
| `uniform` | 1 | 0.015 (0.025) | 2.5 (2.7) | 0.20 | 86,000 | 384 |
| `uniform` | 16 | 0.15 (0.16) | 2.6 (2.8) | 0.19 | 84,800 | 440 |
| `uniform` | 256 | 2.0 (2.5) | 2.4 (2.7) | 0.24 | 83,700 | 1,338 |
| `uniform` | 256, empty | 1.1 (1.3) | 0.65 (0.94) | 0.18 | 1,498 | 982 |
| `freight` | 1 | 0.014 (0.016) | 0.006 (0.010) | 0.05 | 32 | 2 |
| `freight` | 16 | 0.10 (0.10) | 0.11 (0.13) | 0.17 | 510 | 40 |
| `freight` | 256 | 1.0 (1.3) | 0.34 (0.43) | 0.27 | 741 | 437 |
| `freight` | 256, empty | 0.83 (1.1) | 0.31 (0.33) | 0.12 | 350 | 431 |

Steps of 1 s in `uniform` took 0.31 ms to encode for one range, and 1.1 ms for 256. An earlier run of `freight`, at a load
of about 43, took a quarter less time.

- At a 10 s tick, clipping and hashing 300 slices of 256 ranges comes to 0.03 to 0.06 cores, and 2,000 to 0.2 to 0.4.
  Signing is not included.
- **A clipped tree of 256 ranges takes 4 to 5 MB**, since each copy has a whole frame. 2,000 would take 10 GB. Hold the
  tick's snapshot, and clip one slice at a time, the base again too. Single clips took up to 6 ms, probably when the page
  pool had to grow.
- **Edges cost pages, and few bytes.** Each range has its own copy of the real root's path, reborn with any neighbour. At
  256 ranges that is up to 1.2 kbit/s, but the ship makes 400 to 1,000 pages a step. Giving a page of one child that
  child's birth would spare many. It is wrong as it stands: a root that grows gives an old birth to a level that the base lacks.

## Wrong guesses

- I expected evenly spaced shipments to make a typical slice. They hardly change, so the `freight` rows show little but
  the fixed cost. I added `uniform` for a busy slice. Neither says what a ship's link will carry: that needs keys laid out by voyage.
- I expected encoding to grow with the number of ranges. At a 10 s pace the changed leaves hide it.
- "Floor 0 on what was added" does not change a slice. See [its floors](#floors-for-a-change-of-slice).

## Feeding them

A relay can send a slice only at a version that the primary has signed for that slice, and that the relay still holds.
[docs/internals/fleet.md](../docs/internals/fleet.md#feeding-slices) has the rules. Only the last option was built; the others' figures are estimates.

| Who picks the version | Outcome |
|---|---|
| The primary signs every slice at a fixed tick, as first planned | At 10 s, one slice without a pace feels broken. At 1 s, 300 slices cost each relay 180 kbit/s, and 2,000 of 256 ranges cost the primary four cores, with no ship connected. |
| The relay names a version that it holds | The primary would keep every sealed version for as long as a relay can lag: about 100 MB for each second. |
| The relay asks, and the primary signs the version that it sent last | Chosen. The cost follows the slices that are fed and their paces, and the primary keeps nothing. |

- **No race.** `SigningStart` takes the same links as the steps, ahead of any later one. So the relay has not passed that
  version, and need only not compose across it. One that passes it in a body asks again.
- **No root hash travels.** The relay makes the header with the primary's own function, so a bad signature is found before a ship
  could blame this relay for it.
- **One grid.** A held version costs what has changed since, however many slices use it. So slices fall due at multiples
  of their pace, and not a pace after their last step. Past 16 held versions, the two least used are merged.
- **A reserve** of the slices that a relay has fed lets a returning ship's delta start at once, from a version that its chain
  goes on from. I wanted a reserve of all slices, but one ship would then cost the primary 4 s in 10 at the limits.
- **Placement by a hash** of the ship's and the relay's ids. Counts come a second too late for a crowd, and the hash leads a ship
  back to its reserve. Hashing the slice would put 1,000 followers of one slice on one relay.
- **Bodies clip again for each chunk,** and share the whole version and its spill file. So no clipped tree waits for a link.
- **A relay with a pace feeds no slice,** and says so. Its versions are chosen by its source, after the primary has let them go.
- **A relay that restarts while the primary is down** has no signed version, and feeds no slice until the primary is back.

### What it costs

One run each, on four cores of a machine with a load of 20 to 40. The ships are those of the busiest voyages, on
`0.128/700,loss:0.5,queue:1000`, at a pace of 10 s and 15,000 commits/s.

| `bench at-sea`, two relays | 12 ships, 1,000 MB | 40 ships, 2,000 MB |
|---|---:|---:|
| Mean and busiest ship, kbit/s | 14.9, 20.8 | 12.5, 22.5 |
| Lag: 99th percentile, most | 11.9 s, 13.7 s | 12.4 s, 15.9 s |
| Seeding all, on fast links | 2.2 s | 13.3 s |
| Slowest return after a shift | 28.1 s | not run |
| Bytes over the log's: live, on return | 0.29, 0.20 | not run |

The slowest return took 2.5 s to join, none to its first byte, 15.9 s for its delta and 9.4 s for the steps since.

With a light load, one relay, ships at 10 s and one more without a pace, the fleet's loop and workers took:

| Slices defined | Ships | Primary, cores | Relay, cores | Relay's peak memory | A commit shows without a pace: median, most |
|---|---:|---:|---:|---:|---:|
| 300 of 2 ranges | 250 | 0.010 | 0.048 | 86 MB | 0.18 s, 0.45 s |
| 2,000 of 256 ranges | 100 | 0.018 | 0.058 | 119 MB | 0.19 s, 0.41 s |

Feeding all 2,000 at once was not measured.

### What I had not expected

- **A pulse gave outside keys away.** It carries the primary's trouble, which names the bounds of a damaged page.
- **A primary mended itself from a ship,** and lost every other key. The simulator found it in one of 700 runs, before
  mending refused slices. Since then 2,000 runs have passed. With the secret keys let into the slices, 19 of 20 fail.
- **Packing steps harder gains nothing:** 12,992 bytes for 13,040, over 200 steps. Nearly all of a step is numbers, which zstd never sees.
- **The lag's tail is open.** The busiest step is 25 kB, or 1.6 s of its link, and packing a mean one takes 1.6 ms. My guess for the
  rest is a slow start after 8 idle seconds, and a lost packet. I did not trace it.

### Floors for a change of slice

I tried four rules on 600 random changes, each with one body from the old slice to the new, a third of them at the same
version. A failure is a refused body or a wrong root.

| Floors | Failures |
|---|---:|
| The base, and 0 on what was added | 225 |
| The base on what both slices have, and 0 on all else, the gaps too | 109 |
| And 0 on the lowest and the highest possible key of each kept piece | 2 |
| And 0 up to and including the target's first key | 0 |

The third rule reopens the edges, whose bounds move without a new birth, while nearly all their cells are still copied.
The fourth is for a dropped first range: the cursor starts at the empty key, so the first cell copy would take a dropped cell.
The encoder now applies that rule itself, since only it knows the first key. These floors break the precondition of `Floors::set`, that
bounds be those of held pages, so they are tested by themselves: 3,600 random changes, half of them staged and broken off up to three times.
A ship reports only what it has built, and the source adds the rest, since a highest possible key takes 1,024 bytes.
If the slice changes again meanwhile and the spool is gone, the staged part is lost.
