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

The page's bytes then exist nowhere, and every later version has that page, so followers wait for `give-up`.

A follower that moves on must then either lack the keys or hold a hole for them. Both were built as prototypes on 068d9f4, and both pass
`lost_page_holds_back_followers`. They were run on the real programs, with a 50 kB value that overwrote an older one. After the follower had
called, the primary's bad bytes were put right again, as when a cable or a controller was at fault.

| Build | The follower | Its answer for the key | `export` from it | Once the disk reads again |
|---|---|---|---|---|
| As it is | Waits at version 3 | The older value, exact for that version | Works | Every node has the acknowledged value |
| The primary gives the keys up once a rebuild finds the log gone | Moves on | No such key, and the primary says so too | Works, without the key | The acknowledged value is lost for good, and so is the older one |
| The encoder sends a hole: a large value's size, birth and hash | Moves on, after two refused bodies and a snapshot | `CORRUPT`; the last copy of the older value has gone | Exits 3 | Every node has the acknowledged value |

**Giving up unasked** answers wrongly and loses data, and no rule can avoid that. Up to the moment of the decision, the primary sees the same
whether the bytes are gone, or will read again, or are in a backup or a delta file.

**The hole** is not impossible, but this attempt failed:

- With `--sync-followers 1`, a resend was acknowledged while the only follower answered `CORRUPT` for its value. It confirms a version, and not the bytes.
  To be right it must confirm nothing from the hole on, so those commits would wait as they do now.
- In that run the hole also got ahead of the rebuild from the log, which the present build completes.
- The first two builds served the stand-in as the value, and an export of it exited 0. A page in memory is not checked against its pointer's hash. A check of
  the value's size stopped that, and would not do for a leaf.
- A follower of 0.2.0 stayed at version 3, and refused 5 bodies in 10 s. Relays and spools share bodies between releases.
- Holes for leaves and interior pages were not built. Later deltas copy and restamp cells that the follower is assumed to hold.
- By argument, not shown: the root hash fits a hole for any page, so a relay could withhold sound data unless the primary signs its holes. That is a new signed format.

Neither was kept.
Followers may lag without limit, so they wait, and every node's status names the page.

`live_damage` had spared a primary's pages that no follower had yet. It rots any page again, and passed three runs of 100 s.
