# Staged work that is never thrown away

## The problem

A ship that needed 120 MB, in contacts of 15 MB with one key of each leaf changed between them, took 365 MB in 24 contacts
and had not finished (dc0b825, loopback). Its disk peaked at 344 MB. Each new body rebuilt the staged leaves, the old copies
stayed, and at twice the database's size a guard against [endless bodies](endless-bodies.md) dropped everything.

A follower with a disk of 200 MB, which filled with an import that the primary then deleted, never left that transfer.

## Freeing superseded pages

| Way | Verdict |
|---|---|
| Raise the guard | The disk still grows by a copy for each contact. |
| Send the rest first, and the changes to the staged part once, at the end | Fewest writes, but it needs a new kind of body, which 0.1.0 cannot make. Not built. |
| Free each page as the cursor passes it | Not built. A large value can have two parents while a leaf straddles the cursor, and a page that stays could point to one that has gone. The root hash would not notice. |
| **Cut the old parts down to whole subtrees, and keep what is reachable** | Kept. Every pointer that stays is alive by construction, and the same call clears up after a failed chunk and a full disk. It reads every staged interior page, so it runs once for each sixteenth. |

The same ship now takes 119 MB in 8 contacts with a peak of 129 MB, and 117 MB as a delta.

That ship is stopped between its contacts, and a stop dropped the chunks that had arrived and waited. A lost link never did. It showed only on a busy disk, where a window of them took up to 4.5 s
to apply: 176 MB in one run, and with a quarter of the leaves changed, half done after 366. In memory the same build took 119 to 129. A stop now waits for them (cef0836), and took 117 MB in
8 contacts on that disk. With a limit of 5 s one run of two was still not done after 12 contacts, so it is 20 s.

## A full disk

Dropping the staged pages and asking again is simple, but a disk that is too small would then cost a diskful of link at every
try. A reserve does not help when another program fills the disk, and a ballast file costs every transfer its writes. So the follower goes
back to its last save, which needs no room, frees a tail of it, and builds on the rest.

A follower that filled up by steps could not be saved that way: its log held pages that no checkpoint had room for. A step is now
staged unless its pages are sure of room.

## What failed

Freeing a tail first stopped as soon as it had counted enough pages, which could be just after an interior page and before any
of its children. The floors then claimed keys whose page was gone. Seed 136 of the random test found it.
