# Where to split a page

## The problem

The data file may be at most 1.35 times the keys and values, after a load and after a week of churn. Halving full pages
leaves ascending keys at 50% and random ones near 69%. The usual cure, a remembered "last insert" position, is ruled
out: recovery must rebuild the same pages, so a split may depend on hashed bytes alone.

## What was chosen

Stamps are hashed, and already say which cell was written last. So a run is recognised from them, anywhere in the
keyspace. Other overflows first try to share with a sibling. Pages of the tree per byte of keys and values, in process
(abc90bd):

| Data | After the load | Later |
|---|---:|---:|
| `freight`, 2,000 MB | 1.076 | 1.098 after a shift |
| `freight`, 200 MB | 1.079 | 1.274 after a week |
| Uniformly random keys, 300 MB | 1.407 | 1.406 after a shift |

The file is larger by what one checkpoint rewrites, because the old pages stay until the new header is durable: 1.11 and
1.24 for the first row. That share is bounded by the cache, so it dominates small databases (1.53 and 2.8 for the other
rows) and vanishes in large ones. An idle store gives it back.

Sharing has a price on the link: it is a merge and a split, so it stamps one cell that did not change. One shift of the
first row restamped 115,460 cells, for deletes and sharing together, against 1.79 million written.

## Rejected on paper

- *Any insert at a leaf's end is a run.* Descending keys just past a full leaf then get a page each. The rule now
  compares with the next leaf's first stamp, and a test has that case.
- *A stamp for each leaf's tail gap,* so that a merge need not stamp anything. A gap could then span two floors, and a
  repair would copy from the damaged leaf. Keeping the value's own version in a restamped cell saves the same bytes.

## What failed

A thin page first took cells from its right sibling. A sweep of deletes then left every page just over a third full: 3.23
pages' worth per byte, where the test allowed 3.0. Trying the left sibling first, which the sweep has already thinned,
passed it.

That rule left random keys at 1.41, above the target, and the file of a 2,000 MB `freight` after a week too.

## Pooling three pages

Counting fill by kind of key showed where a week's space went: shipments stayed 90% full, but events, which are
appended in the middle of the tree and are two thirds of it, fell to 75%. So the rule for ordinary overflows mattered, not the
one for runs. Pages of the tree per byte of keys and values, in process, one run each (the figures are deterministic):

| When sharing with one sibling fails | Share up to | Thin below | `freight`, 100 MB, a week | `uniform`, 100 MB | `churn`, 50 MB, 8 shifts | Cells restamped, `freight` |
|---|---|---|---:|---:|---:|---:|
| Halve the page (47305ea) | 7/8 | 1/3 | 1.280 | 1.412 | 1.505 | 55,222 |
| The same | 15/16 | 1/3 | 1.258 | 1.363 | 1.441 | 65,872 |
| The same | 31/32 | 1/3 | 1.251 | 1.336 | 1.406 | 77,983 |
| Two pages into three | 15/16 | 1/3 | 1.234 | 1.323 | 1.419 | 75,392 |
| Three into the fewest that fit | 15/16 | 1/3 | 1.218 | 1.291 | 1.393 | 86,159 |
| **The same, for thin pages too** (f19836d) | 15/16 | 1/2 | **1.211** | **1.286** | **1.324** | 91,808 |

The middle rows were settings of one trial build, which was not kept. The last rule was chosen because it alone brings all
three under 1.35, and it is one rule for both directions. It costs the writer about a fifth more time on `freight`
(1.99 against 1.67 microseconds a commit, on a busy machine), and leaves two thirds more cells restamped.

The trial counted the pages needed by dividing the pool's size. That is wrong for long keys: each page has a prefix of its
own, so a pool can measure ten times its parts, and every delete would have split it further. Pages are now counted by
filling them from the end.
