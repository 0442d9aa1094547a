# After a restore

**Problem.** A primary that was restored to ten minutes ago cost every follower a snapshot, though each had all but a hundredth of the rows. So did a promotion that abandoned a single commit.

## Options

| Option | Verdict |
|---|---|
| The source sends each leaf's hash, and the follower asks for those that it lacks | Not built. A hash is 32 bytes and a packed leaf about 330, so that alone is the tenth. |
| [Sums of hashes](equal-puts.md), over leaves and then rows | Not built. Both ends read all pages above the leaves, and then each leaf that differs, in several round trips, for 24 bytes a row. The body fits one follower. |
| The follower keeps its old versions, and goes back by itself | Not built. It would keep minutes or days of pages for an event that may never come. |
| The follower gives floors, as for a repair | The right meaning, but a list has at most 16,384, and each takes 40 bytes of memory. |
| **The follower lists the ranges that it has not changed since the histories parted** | Built. The lineages give that version, and births and stamps the ranges, so it reads only the changed leaves. The source keeps the list as it came. |

No hash travels, but the signed root still proves every page that was reused. The offer is a snapshot's, so nothing changes in how a restore is noticed and reported.

The list only shrinks as a history goes on. So one follower's answer serves all that are at the same or an earlier version, and they share one body.

## What births and stamps do not show

- Deleting a leaf's last key stamps no cell. So the end of every changed leaf is left out, which also marks the leaf itself.
- Two pages above the leaves can merge while all leaves below one of them stay. So the body opens all such pages. The follower shares those that come out the same.
- A leaf can take in the next one at a bound that is its own last key and a zero byte. So a leaf is copied only if its range is unchanged up to and including that bound.

These were found by reasoning. 3,600 random pairs of histories then passed for each of three cases: whole trees, slices, and bodies that were broken off.

## Figures

`tidemark bench restore`, with two ships, one run each. Bytes are both ways, of the ship that answered. The other sent nothing, and the primary made one body.

| Going back | Snapshot, MB | Down and up, MB | Of a snapshot | Serves after, s |
|---|---:|---:|---:|---:|
| Ten minutes of `freight` at 1,000 MB | 74.4 | 0.64 and 0.40 | 1.4% | 2.4 |
| Ten minutes of `manifests` at 300 MB, aged | 36.3 | 0.53 and 0.14 | 1.8% | 1.6 |
| Six hours of `freight` at 300 MB | 22.3 | 2.50 and 0.63 | 14% | 3.0 |

Time is scaled by size, so ten minutes are 45 commits for each MB. In 450 simulated runs 47 such bodies were applied, and none was refused.

## Limits

- Nothing ran above 1 GB. By the first row, the list is 80 MB at 200 GB, and the source keeps about half as much again. Past half of its memory for transfers, the rest of the keys go whole.
- The follower reads each leaf that it changed, once for the list and again to rebuild it. On a disk of 3,000 operations that may take as long as a snapshot over a ship's link.
- A relay passes no such body on, so each level of the tree waits for the one above.
- One follower's false list costs each follower that shares it a refused body and a whole snapshot.
- A group's member whose version was abandoned still takes a whole copy.
