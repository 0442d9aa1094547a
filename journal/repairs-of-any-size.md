# Repairs of any size

A page's hash covers its children's hashes, but not their places in this node's file. So a follower can supply a damaged
page, but not the way to the sound pages below it. A repair was therefore the whole subtree, in memory, up to 256 MiB.

| Option | Verdict |
|---|---|
| Stage the subtree, as a follower does | No. Any commit discards a staged tree, so commits would have to wait for up to the whole database. |
| Search the data file for the children | Not tried. Records do not carry their hashes, so it would unpack and hash the whole file. |
| Take the page alone, with children that are marked as lost | Chosen. Each child is then ordinary damage, so the work is in pieces of 32 MiB at most, survives a restart, and runs beside commits. |

A lost child has a place of size 0, marked as a patch. No read of it succeeds, and dropping it counts as a leak, which the
recount of the data file settles once the tree is whole. A page that is still cached keeps its children.

A damaged root above 320 MB was readable again at its first key after 2 s, and at all of them after 10 s, on loopback. That time grows with what
lies below the page, not with the damage. A large value has nothing below it, and always comes alone.

Neither an outline nor a value is logged, so the log needs no new record. A checkpoint follows an outline at once. A value that a
crash takes back is found and fetched again.
