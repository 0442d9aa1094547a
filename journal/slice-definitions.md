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

## A definition that only a ship has

A ship carries revocations back to a promoted primary, but it has no catalog. So if it missed the promotion's survey, the new primary sent it the earlier
definition, with a range that had been taken away.

| Option | Outcome |
|---|---|
| Feed nobody after a promotion until `token confirm` | No. It stops the fleet after every disaster, and the operator may know no more than the node. Revocations do not ask for it either. |
| The ship refuses an earlier definition | No. The data has been sent by then, and the ship would stall. |
| Pass the ship's header up for the primary to sign again | Not built. It needs a new frame, and a relay must hold the ship back meanwhile. |
| A signed header counts as the definition's signature | Chosen. Any source of the whole database adds it to its catalog before it feeds that ship, and the existing exchange spreads it. |

That made a second fault likelier: `slice set` with unchanged ranges did nothing, so a late ship could undo the operator's latest word. After a jump it now makes a new definition.
A spool, or a chain in mid-encoding, also outlasts its definition, so a feed checks each new body against the catalog.

If no surviving node has the change, nothing can tell that it was made. That is a limit, as it is for a commit or a revocation.

## A copied ticket

`delta make` without `--slice` answers any signed ticket, whoever hands it in. Encrypting the file to the ticket's token would make such a copy useless.
That was not built: it is a new format and new cryptography, and one file could no longer serve several followers. It is a stated limit.

## Turning a whole follower into a slice

Clipping in place and then compacting would need no link, but only the primary can sign the result. So the follower erases its store, keeps its
witness, and takes a snapshot. The label alone cannot say when: at version 0 a store may hold most of a staged whole snapshot.
Hence the file `slice`, which is written last.

## What I had not expected

- `CHANGES` on an added range is exact even from before the addition, since clipping keeps births and stamps. It is refused all the same, for
  a client that carries one cursor over to a new range. A change at an unchanged version cannot be told so.
- A ticket was not signed, so a ship could write one that [asked for everything](bugs/forged_ticket_gets_outside_data.md).
- `diff` against a slice's backup would have listed every outside key as one to delete.
- A slice's signed root would have proved to a primary with a lost page that the page had no records.
- A new relay was in step before it had asked for the definitions, since it asked only at its next tick.
