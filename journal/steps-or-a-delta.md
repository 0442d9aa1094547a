# Steps or a delta, for a follower that is far behind

## The problem

On `dispatch` a fleet that began behind never got in step. A delta outlasted the ring of steps, whose 8 MiB hold 9 s of that load, so each
was followed by another, and the primary encoded them without a pause. On `freight` at three times the load, the opposite: a ship
took 30 s to work off the steps after its body. The rule was a fixed age and the link's speed. It knew nothing of what either way costs the follower.

From `transfer_measure --size-mb 2000`, in thousands of pages:

| Commits of | `freight`: steps | A delta | `dispatch`: steps | A delta |
|---|---:|---:|---:|---:|
| 11 s | 280 | 43 | 1,060 | 98 |
| 65 s | 1,700 | 66 | 6,400 | 112 |

Steps make the same hot pages again and again, so a delta soon stops growing. But on the one-core machines a page of a delta takes 55 to 80
microseconds, and a page of a step 10 or 11, its checkpoints included.

## The rule

A follower builds R pages of steps a second, and the load makes P. B pages of steps take it B / (R - P). A delta of D pages, each k times
as dear, takes kD / R and leaves the commits of that time, which comes to kD / (R - P). So **a delta is quicker just when kD < B**, on any machine and under any load
that it can follow at all. The source need measure nothing of the follower. It has B in the steps' headers, and estimates D from 256 paths through
its cached interior pages.

| Way to have the steps | Verdict |
|---|---|
| **Keep those that a connected follower awaits, up to an eighth of the cache** (a0d5706) | Kept. It costs nothing while nobody is late, and is 70 s of `dispatch`. Beyond that a delta wins anyway, on both workloads. |
| A larger ring on every source | Not built. Every relay would pay for it always. |
| A ring on disk | Not built. It pays only where a delta keeps growing for many minutes, and such a follower reads its disk at random for steps. |

## Choosing k

Fourteen one-core followers, and single runs. `peak --workload dispatch --times 2 --seconds 40` had the default cache on every node.

| Rule | Commit | `dispatch`: the longest lag, and bodies by the primary | `freight` at three times the load |
|---|---|---:|---|
| Steps for 20 s or 8 MiB | c68b2f9 | 39 s, 39 | |
| k = 16 | fb69809 | 83 s, 18 | |
| k = 16, or 2 once it has lost 4 s on steps | 5bb3a91 | | After a snapshot, the slowest worked off steps for 50 s. The slowest of six ships took 36 s, 25 of them after its body. |
| **k = 8** | 8410f5e | | From 2.4 shifts behind, not 1.1, it took 24 s, 12 of them after its body. |

I began with twice the measured ratio, to spare the source, believing that bodies were the trouble and that steps would always get there.
That made `dispatch` worse, and in neither of the two runs did any follower get in step. Its steps alone took more than a slow machine's core, so no
choice could have helped: see [cheap-steps.md](cheap-steps.md#on-one-core). The second rule patched that, and became needless with the true k.

Two more things were wrong.

- **A relay that was still loading gave its followers old steps,** since it had no tree to estimate a delta by. A moment later it took a delta itself, which
  they could have shared. They now wait for it.
- **A delta of under 15 s counted as cheap enough for a relay to encode.** During a bulk load or on `dispatch` it has 100,000 pages. The relay fell behind, so encoded one chunk
  a tick, and its ship got 0.8 MB/s of a link of 6 while three quarters idle. The same estimate now sends such a request up the tree (9c01cb9).
  So does any request at a relay that reads its disk (318ba53): two of those had encoded 17 deltas for ten ships, and fallen 10 s behind. At a third of that size they then encoded none, and fell 3 s behind.
  The primary, which reads its disk too, had a commit p99 of 137 ms meanwhile, against 3 ms in the larger run. I did not find out whether the rule or its smaller cache did that.

## Not built

A bound on the old pages that encoding may hold on the primary, beyond the cache's size, which is the bound now. A primary that refuses a body passes the work to one-core
relays, which is worse, and one that cuts a body short makes every follower's remainder a body of its own.

## Steps that have already been sent

A starved follower [once stayed on steps when 100 s behind](promises-of-0.4.0.md#odd-but-no-breach). That run was not traced, but a simulated follower with a stopped engine has the makings of it.
The rule weighs only steps that wait at the source, and under a light load the window of 8 MiB holds minutes of them, each sent while it was fresh.

Now a source sends no more once the follower has left one waiting for 8 s, not counting the time in a body (03423d7e). The rest then age at the source, where the rule sees them.
A smaller window would have slowed long links. Having the follower drop its queue and ask again would be prompter, but wastes what has arrived. Neither was built, and the change was not timed on real programs.
