# Where slices' definitions live

A definition decides what a ship is sent, so an old one that comes back is a leak. It must be as durable as a commit, reach
every relay, and outlive a takeover, a promotion and a restore. The limits allow 2,000 of up to 512 KB.

| Option | Outcome |
|---|---|
| Hidden keys in the tree | Not built. All durability would come free, but no key is reserved, and a follower of 0.3.0 would show them. |
| Inside the list of revocations | Not built. It goes whole, in one frame, and to ships too. |
| In a group's config, as revoked names are | Not built. Each change of a seat copies the config. |
| As entries of the group's log | Not built. Trimming, copies and leaving a group would each have to know of them, and relays would still need another way. |
| One signed, numbered record for each slice, merged in any order | Chosen. One exchange serves fleet links, members and a promotion's survey. |

- **Removal is the revocation of a name made from the slice's random id.** That needed no tombstone, and brought the cutting of links,
  the group's log and the hold after a restore with it.
- **A group** writes to a quorum, and a new primary reads from one before it signs any slice. A run is confirmed only once it
  has saved the catalog, or wiping members one by one could lose it.
- **The number** is the larger of the last number and the version, plus the term. The version puts it after what a jump has
  forgotten. The term puts it after a definition that a deposed primary made and no quorum saved. Taking a version by an empty
  commit would be simpler, but `slice set` would then make versions that no client wrote.
- **One file for each slice.** One file for all would make defining 2,000 quadratic. In one run on a busy machine, 2,000 of 256 short
  prefixes took 13 s to define from Python, 0.7 s to reach a new relay's memory, 0.8 s to restart with, and 5 s to back up and restore. The full 1 GB was not tried.
- **Issued tokens** are only noted in the primary's list of its fleet, and sent to standbys. Signing each into the catalog would
  have made `token issue` need a quorum and disk room, for a list that decides nothing.

## Turning a whole follower into a slice

Clipping in place and then compacting would need no link, but only the primary can sign the result. So the follower erases its store, keeps its
witness, and takes a snapshot. The label alone cannot say when: at version 0 a store may hold most of a staged whole snapshot.
Hence the file `slice`, which is written last.

## What I had not expected

- `CHANGES` on an added range is exact even from before the addition, since clipping keeps births and stamps. It is refused all the same, for
  a client that carries one cursor over to a new range. A change at an unchanged version cannot be told so.
- A ticket is not signed, so a ship can write one that asks for everything. `delta make --slice` refuses it. Signing tickets with
  the token would make that the default, but followers of 0.3.0 could then no longer be updated by file.
- `diff` against a slice's backup would have listed every outside key as one to delete.
- A slice's signed root would have proved to a primary with a lost page that the page had no records.
- A new relay was in step before it had asked for the definitions, since it asked only at its next tick.
