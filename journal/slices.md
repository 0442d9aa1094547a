# Slices: clipping the tree

A ship needs about 0.5% of a region, but every follower holds and receives all of it: 65 to 80 GB of disk, and 490 to
1,780 GB a month. A slice is a set of key ranges, and its follower is to hold those keys and no others.

So far there is only the core, which no program uses: `SliceRanges`, `clip`, and the exact-base `Encoder` for two
`TargetTree`s, all in `src/transfer`. The [plan](#the-plan) for the rest is at the end.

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
- "Floor 0 on what was added" does not change a slice. See trap 7.

## The plan

This comes from reading the code. Only the floors of trap 7 were tried. Paths are under `src`.

**First, one slice from end to end.**

1. `history/signed_header`: a second format, with a signing purpose of its own, that adds the slice's id, its
   definition's number and `SliceRanges::hash()`. Whole headers keep their bytes. `most_pages` can be the real tree's plus
   the pages made, which `clip` would have to return. That tells a ship the region's size, so round it up.
2. `history/position` and `replica/stored_history`: carry the ranges as the lineage is carried, checked by `authentic()`.
   In the `Label` they switch with the root, so a pin keeps its own. `replica/logged_step` logs them when they change.
3. A new file in `fleet/source` clips and signs at each tick, off the loop, for a lone primary and a group's alike. A new
   frame in `fleet/frames.h` takes the signatures to relays.
4. `Source::admit` in `fleet/source/admission.cpp` gives a slice's token a `Feed` on that slice's `StepChain`.
   `StepChain` and `BodyTarget` call `clip`. A holder passes on its own tree **without** clipping it again. A holder
   always begins with a snapshot, since even an empty database's clipped tree differs from an empty store.

| Trap | Files | Change |
|---|---|---|
| 1. Outside is not absent | `base/error`, `server/reader.cpp`, `server/change_watch`, `library/database.cpp`, `cli/data/{export,diff}.cpp` | Add `OUTSIDE`. RESP and HTTP both read through `Reader`'s `append_value`, `scan` and `changes`: ask `contains` or `covers` there, of the snapshot's own ranges. The library reads snapshots directly, and needs the same. A blocked `CHANGES` must wake when its range is dropped. An unbounded export goes range by range under one pin. |
| 2. Never the database | `history/position.cpp`, `node/succession.cpp`, `replica/offline/restore.cpp`, `group/member_engine_start.cpp`, `library/local_store.cpp`, `fleet/uplink/{peer_catch_up,mend_answer}.cpp`, `fleet/source/{repair,start_mender}.cpp` | `relate` gets an answer for other ranges, before `kSame`. `includes` stays by point, so a slice's version still fences. Refuse a slice's label wherever a store opens for writing, and never choose its holder to fetch or mend from. Decide by the header: a slice of everything has the real root. |
| 3. Sharing | `fleet/source/{sharing,spools,copy_feed,copier,feed}.cpp`, `replica/carried/{download,upload}.cpp` | `Body::Plan`, `Offer`, `Partial` and `BodyHeader` all hold a `Position`, so they get the slice from step 2. `extra_cost`, `may_end_at` and `Spools::resumable` must compare it; look for every comparison by `point()` or `version()`. Check once more in `Feed`, as a step or body leaves, that its slice is the token's. `admit` gives every child a `CopyFeed` and the fleet's list: a slice gets neither. |
| 4. Tokens | `history/{certificate,credentials}`, `net/tls_context.cpp`, `cli/remote/tokens.cpp` | `identity_of` reads only the name and serial, so an old relay would ignore any other plain field. Use a **critical** extension: `tls_context.cpp` sets no callback and does not ignore those, so OpenSSL should refuse it. The new callback admits that one alone. Test with the released programs. Name a random id, or a removed slice's tokens would revive with its name. Refuse `Approach::kPromoting` from such a token. |
| 5. Ticks | `replica/follower/applier.cpp`, `fleet/source/{step_chain,admission}.cpp`, `replica/hold_budget.h`, `fleet/tree` | A tick must end a live step, and be marked on it, since the signatures come later. The applier ends a composed run there. All slices share one hold on the last two ticks' snapshots, outside `paced_`. A relay that crossed a tick by a body waits for the next. `place` must send a ship only to relays that can clip or hold that slice, and nobody else to a ship. |
| 6. Definitions | `replica/saved_revocations`, `fleet/source/revocation_file`, `group/seat_keeper`, `fleet/uplink/survey`, `replica/offline/backup_file`, `node/succession.cpp` | Take the revocations' route, with one signed and numbered record for each slice, removals included. They cannot travel as one list: the limits allow 1 GB, and a backup's first record holds 16 MiB. Order them by epoch and then number. A restore can bring back a wider or removed slice, so it needs the tokens' hold (`replica/token_hold`). |
| 7. Changing | a new file in `transfer`, `replica/offer`, `replica/follower/assembler.cpp`, `server/reader.cpp`, `replica/offline/compact` | Use the floors below. `Want` brings the ship's signed old ranges, so the source keeps no old definitions. The assembler must take a newer definition at the same version, and drop work staged for other ranges. **Added keys have old stamps**, so `CHANGES` from before the switch would miss them: refuse it for those ranges. Only the offline `compact` is made to erase dropped text. |
| 8. Each range by itself | `transfer/clipped_tree` | Done. |
| 9. Key layout | `workload`, `bench/scenarios`, the manual | Write a copy of each record under its voyage's prefix, for `at-sea`. Each range costs up to 8 µs, 6 bytes and 4 pages a tick beside its data. |

Also open: repairing and resuming a holder are untested, and `SliceRanges::decode` needs a target in `tests/fuzz`.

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
With it every result passed `verify`. These floors break the precondition of `Floors::set`, that bounds be those of held
pages. They were tried only as logged steps, not staged, resumed or beside damage.
