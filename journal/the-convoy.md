# The convoy on separate machines

## The problem

Shared bodies, composed steps and the tree's policy had each been measured alone, on loopback or in the simulator. With 110
one-core followers, dc0b825 had taken 22 s for the median ship, over 84 s for the slowest, and 170 to 190 s to seed.
[performance.md](../docs/performance.md#fleets-and-the-convoy) has the method and the present figures. Every figure here is one run.

## What the first run showed

At fd308d5 the median ship took 11.7 s and the slowest 19.2, for 3.3 s of link. Two relays fell out of step, one for 8.7 s.
Seeding took 80 s against 29 for one follower.

The report blamed "a body that came slower than its link could carry", and I first suspected the relays or TCP. A profile of
one ship's whole machine had almost no idle time from its first byte on: about 7.8 s of its core, which also starved its network.

| That ship's core | Seconds |
|---|---:|
| Compressing the staged pages whole | 2.3 |
| Rebuilding the pages, with the kernel's share | 1.6 |
| Unpacking the delta | 1.2 |
| The machines' tunnel | 1.0 |
| Hashing, one page at a time | 0.5 |
| Decompressing the base's pages | 0.2 |
| Writing, and all else | 1.0 |

## Ending a return with steps

The body took the slow ships over 10 s, and steps were kept for 4. So each got a second delta, which its relay began only once the first
was nearly applied, and which was staged and compressed in its turn. Relays encoded 33 of these.

[An earlier entry](after-the-long-body.md) chose a body over steps, when a follower applied steps at only twice the speed at
which they were made. They are now [composed](cheap-steps.md), and they can wait at the ship behind the body.

| After the body | Commit | Median, slowest | The three slowest ships' time after it | Bodies by relays | Relays out of step |
|---|---|---:|---:|---:|---:|
| Steps for 4 s, else a delta | fd308d5 | 11.7, 19.2 s | 7.0, 7.2, 6.2 s | 33 | 2 |
| **Steps for 20 s, if the link carries them all in 2 s** | e3fa810 | 10.5, 17.3 s | 6.1, 3.8, 2.8 s | 0 | 0 |

The second run also lost eight relays, had another tree, and had other work's commits up to a28f7f3, so the times are only a hint. I expected a tail of 2 s. A slow machine needs 0.4 cores to follow, with its
checkpoints, so it still takes up to 6 s. The surer gain is that relays encode nothing. A plain reach of 20 s was not built: a link
that is narrower than the steps would fall that far behind before each body.

## Seeding through a narrower tree

All levels loaded at once, as intended. But a first-level relay sent eight copies, 1.3 GB, on the core that also staged its own. Its
snapshot took 46 to 67 s to arrive against 25 alone, and its branch could go no faster. Levels cost almost nothing, so a relay now
sends a fourth empty follower further down.

| A relay loads | Commit | One follower | The other 109 | The primary sent |
|---|---|---:|---:|---:|
| Eight followers | fd308d5 | 29.3 s | 80.2 s | 1,536 MB |
| **Three** | de49826 | 32.2 s | 60.3 s | 1,470 MB |

In the first run the ships started 15 s late, and were level with their relays long before the end. The second also had the longer
reach of steps, which a snapshot of 40 s is beyond. Its tree was four deep while loading, and three deep by the time that lag was measured.
Two was not tried: a thousand followers would load seven or eight levels deep.

What remains is that a branch goes at the speed of the slowest machine above it, and these differ by a factor of two. The "one follower"
is one machine, and the fleet's time is its slowest.

## What is left

- **Staging.** A delta changes a few bytes in most of its pages, and each is compressed whole. Checkpoints store such pages as patches.
  Staged pages cannot yet build on the base's records, since a resumed staging would have to know which of them it needs. That and hashing
  sixteen at a time are worth about a third of a ship's time, so 8 s needs more than both on the slower machines.
- **A follower's 0.3 cores.** On a slow one, applying steps was 58% of its time, of which hashing was over a third, and checkpoints 34%, of which zstd was
  two fifths. The network and readers were 8%.
- **Three times the load** leaves the slow machines almost nothing to spare, so a ship needs 30 s to work off the 11 s of its body.
- **Returning ships go to the highest free places.** One first-level relay took four at once beside its relays, and was out of
  step for those 8.7 s. In the second run one took six, and lagged 1.7 s.

## `dispatch` still does not settle

At 2,000 MB and 88dfb1a the followers were started during the load, which took 105 s, so all began far behind. After 330 s more none was
in step. The median was 24 s behind, down from over 60.

- A follower staged a delta of 160 MB for 37 s, with half of its core in zstd. That is beyond the ring of steps, whose 8 MiB hold about 9 s of
  this load, so the next was a delta too. Its scattered index entries touch most of the database again, so the deltas seem hardly to shrink.
- The primary encoded bodies without a pause, on half of its 5 to 6 cores. Their old pages took up to 518 MiB, its cache fell to 16 to 54 MB, and it read
  84,000 pages a second. For a time it took only 6,800 commits a second, and afterwards its clients' backlog added to the load.

So lateness can still make more work for the primary. Whether a fleet that begins in step stays so on this load was not measured.
Cheaper staging and a ring sized by the load are the first things to try.
