# Gaps in the steps, and followers that lose ground

## The problem

A change of over 4 MiB makes no step. A late follower could use kept steps only if they led all the way to the head, so with one such commit every 10 s it took deltas.
Under small edits to long records a delta has 50 times the bytes of its steps, and each lasted past the next gap.

| Option | Verdict |
|---|---|
| Limit a step by its packed size | Not built. It cures a table that packs well, and moves the same edge to 20 MiB. |
| Hold the version at each gap's end | Not built. Each keeps old pages for as long as the follower is late. |
| **Keep a body for each gap** | Built. Followers in step have mostly had it made, and a relay has the one that it received. It holds no version once it is spooled. |

The body is made when the first step after the gap is, so a bulk load with no steps between its commits makes none. Gaps are noted only while a connected follower is in a body or on old steps.
One that was away therefore takes one delta first. Bodies count by their bytes, so a way over gaps is always weighed against a delta, and never taken on counts of pages alone.

It costs spool space, up to seven eighths of the budget, and one more encoding of a gap where no follower was in step. On a busy machine the script's follower was in step 22 and 23 s after its outage.

## A follower that loses ground

The source now measures a follower that reads its disk, and queues about 4 s of its work. My first rule gave it a delta whenever it lost ground on steps. I had assumed that a page of a delta costs
it no more than a page of a step. With a cache of 2 MB and 3,000 operations a second, these are single runs on a busy machine:

| | Time for each change | In step after a burst of 200,000 |
|---|---:|---:|
| Blind steps, as before | 0.45 ms | 84 s |
| A delta whenever it loses ground | 0.6 ms | 92 s |
| **A delta if its measured steps would take longer than 1 ms for each of the delta's pages** | | 86 s |

So the rule gains nothing while steps stay blind. It bounds the case in which they lose their patches and take ten times as long. The disk limits both ways, and near the end the follower's
cleaner slowed it to 15 commits a second. A snapshot would take 5 s, but has ten times the bytes. The script's limit is 100 s, which leaves too little margin to call it fixed.
