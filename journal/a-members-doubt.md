# A member's doubt changes no file

A member that cannot trust its files may have forgotten a vote or an entry, so it must not answer under its id. It used to
delete its entries and take a new id at once. That is safe, but a slip on a majority then ended the group.

| Option | Verdict |
|---|---|
| Refuse to start | A member with an old or wiped disk would need an operator. |
| Rename the old files, and run with new ones | Two ids on disk, each with marks, and a rule for which comes back. The store would be shared by both. |
| Keep the new id in memory until a copy has come | Chosen. |

The new id is in no config, so its promises bind nobody and need no disk. The first write that matters is the one that says
`copying`, once every page has come and before the store changes. It replaces the old files.

The copy must come from a primary that has a majority. The primary takes no joiner whose namesake it has heard in the last 750 ms, so that
majority is one without the old id. Hence the last member to give up its files always leaves a majority behind.

A first start is treated the same way. So a disk that was not mounted costs no marks, and a follower's directory that never reaches the group stays a follower's.

The price: a move by copying of the state directories of a majority, all at once, puts them all in doubt. The operator
can vouch for each by removing its witness, which leaves the marks to go by. An election that all members join would need no operator, but
a doubted member would then have to run under its old id, and refuse a deposed primary that it has forgotten. That was not tried.
