# A page that rots before any follower has it

**Problem.** At dc0b825, one bad byte in a leaf that was written while the followers were away stopped every later version from
being encoded. After 20 s they were 1,001 commits behind, and their status gave no reason. The manual's remedy took four
steps, gave up a range wider than the damage, and failed for the first page.

A follower has the range's older records, and the log has the commits since.

| Option | For | Against |
|---|---|---|
| Work out the very page, and check its hash | The follower needs no proof | A cell's stamp also depends on when its leaf was pooled with a neighbour, which takes the neighbours' history. It would work only for quiet leaves. |
| Fetch the follower's whole tree, and replay the log on it | Exact | A second copy of everything that has changed, for one page |
| Work out the records, and write them in a new commit | Any page, however it was split. Giving up is the same commit without the records. | No hash checks the result, so the follower must prove its records. It takes a version. |

Only the last was built. The proof is the pages on the way to the range, checked from the signed root down, and the log's records
have their own checksums. Every version between must be there, so the rebuild refuses to cross a jump or a skip.

**The log must still be there.** It was reused one checkpoint later. It is now kept from the last checkpoint that a follower has
reached, up to 256 MiB. Past that it is all let go, since a part of it is no use. My first version had only that limit, and the
simulator's test that absent followers cost the primary nothing failed: 840 kB against 271. So it is also at most 3% of the data.

**A trap.** With `--sync-followers`, the commit that mends one page is not acknowledged while a second page holds the followers up.
So the mender does not wait for it.

## When the log has gone too

The page's bytes then exist nowhere, and every later version has that page, so followers wait for `give-up` (K23).

| Option | What stands against it |
|---|---|
| Give the keys up unasked | A primary sees the same whether no node has the page or a ship at sea has it. In the second case it would destroy acknowledged records that could have been mended. |
| Send followers the page's hash alone, as a hole | A follower would drop its older copy of those keys, which is the last, and answer `CORRUPT` where it could serve an exact older version. Followers of older releases would take such a body for a bad one, and ask for a snapshot. Not tried in code. |

Followers may lag without limit, so they wait, and every node's status names the page.

`live_damage` had spared a primary's pages that no follower had yet. It rots any page again, and passed three runs of 100 s.
