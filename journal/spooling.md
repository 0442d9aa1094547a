# Spooling a long body, against holding its version

## The problem

A body is read from one version of the tree, and a ship's link takes far longer to carry it than the source takes to
encode it. Either the source holds that version for as long as the link needs, and keeps every page that is replaced
meanwhile, or it writes the body to a file and lets the version go.

## Options

Both are one class (f7aa0ac). A body that has no spool budget left keeps an 8 MiB window and holds its version, so
`--spool-mb 1` is the pinning design. Each pair ran side by side on one shared 32-core machine, once each:
`tidemark bench seed --size-mb N --link RATE/100`, `freight` at 15,000 commits/s, one follower.

| Data, link | Snapshot | Primary's directory at most, spooling | Holding | Peak memory, spooling | Holding | Commit |
|---|---|---:|---:|---:|---:|---|
| 1,000 MB, 10 Mbit/s | 78 MB in 63 s | 1,381 MB | 1,353 MB | 771 MB | 741 MB | 9f9f972 |
| 500 MB, 3 Mbit/s | 39 MB in 103 s | 771 MB | 779 MB | 711 MB | 705 MB | 9f9f972 |
| 400 MB, 1 Mbit/s | 31 MB in 248 s | 641 MB | 676 MB | 628 MB | 589 MB | 6699925 |

The link was full in all six runs, and the times were the same to within 1 s. In the last pair the link is slower than
the churn, and neither follower was in step when the run ended at 330 s.

## The wrong guess

I expected holding to lose clearly, and made the link slower twice to see it. With one follower it is a draw: 2% better
at one minute, 5% worse at four. The likely reason is that `freight` is skewed, so the held copy is mostly the same hot
pages however long the wait, and the file already has free places from checkpoints. A workload that rewrites everything
was not measured.

## Why spooling is still the default

Not for disk space with one follower, but for what only a stored body gives:

- **Sharing.** A follower that arrives later starts at chunk 0 of the same file. A window has already dropped it, so each
  late arrival is another walk of the tree and another held version.
- **Resuming.** A follower that is away for ten minutes costs a file of known size, and no version. One that crashes
  goes back to its last saved chunk, which a window may have dropped.
- **No follower waits for another.** With a window, the slowest reader of a body sets the pace for all.

## When there is no room

A spool cannot always fit, and refusing would leave such a database unable to seed anyone. The first fallback kept a
window ahead of the body's *slowest* reader and held the version meanwhile. I had taken "one holder costs at most one copy"
for a bound. It is no bound on a disk of twice the data, and the slowest reader set everyone's pace.

Measured with 300 MB that does not compress, one run each, on a busy machine:

| | Slowest reader leads (1994430) | Fastest leads, and the body gives way (3a1283f) |
|---|---|---|
| A ship at 1 Mbit/s, a disk of 632 MB, 45 s of small overwrites | 581,400 commits refused, 81,150 taken | None refused, 634,200 taken; peak 535 MB |
| A depot beside that ship, beside four slow ones, beside four dead ones | Not run; the dead ones held it for 511 s at dc0b825 | 3, 2 and 1 s, against 3.6, 2.6 and 2.9 s alone |

| Way | Verdict |
|---|---|
| Cut a body as soon as its room is spent, and never hold a version for a link | Not built. Each further body first resends what changed in the part that is done, so with little room a link slower than the churn would never finish. And holding is free on an idle database. |
| **Go on just ahead of the fastest reader, and cut only when the old pages are needed back** | Kept. Slower readers keep what was spooled, and then ask for the rest. |
| End transfers before pins whenever the budget is short | Not built. One week-long pin would chop every transfer into seconds. The oldest goes, whichever it is. |

An encoder's turn used to last until its body was done, so four dead ships took all four. Now only a body that a link is
waiting for counts. The default budget was a quarter of the file; it is now the tree's size, which a compressed file does not
tell, so that one snapshot always fits where the disk allows.

`simulate ships` found two more faults. Slow ships' holds made `backup` answer `NOSPACE`. And a depot shared a 30-second-old
snapshot of which half had been rewritten, so a snapshot's staleness is now counted in the bytes of the steps since. I first counted a
change too large for a step as four steps, and 3 seeds of 120 showed that no guess is safe.

## Who may share a body

The limit is 20% more bytes than a body of one's own. The source cannot know those bytes without encoding, so it counts
commits. Bytes grow more slowly than commits, so the count overstates the cost of an older floor. It understates the cost
of a stale target: a shift was 17.2 MB for 216 s of commits (80 kB/s), but the 2.7 s after it were 0.59 MB (220 kB/s).
So commits after the target count three times. The estimate is wrong if a few commits between the floor and the base
are much larger than the rest.

## Packing effort

`transfer_measure`, at 1c34b9b's parent, snapshot then catch-up:

| Workload | Fast | Normal | Best | Seconds to pack the snapshot |
|---|---|---|---|---|
| `freight`, 200 MB | 15.29, 1.81 MB | 15.29, 1.81 MB | 15.28, 1.81 MB | 1.2, 1.1, 1.4 |
| `churn`, 60 MB | 17.5, 8.3 MB | 16.6, 7.9 MB | 13.8, 6.8 MB | 0.43, 0.56, 9.8 |
| `large-values`, 60 MB | 16.5, 3.5 MB | 15.6, 3.3 MB | 11.8, 2.5 MB | 0.46, 0.73, 21.1 |

On `freight` alone I would have removed the choice. On the others the best effort saves 14% to 24% at about 1 MB/s of
output a core, so it is used for links of 2 Mbit/s or less (1c34b9b), where one core keeps ahead of the link.
