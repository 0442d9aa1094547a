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

Random keys stay above the target, at 1.41. Splitting two pages into three would raise the fill, and was not tried.
