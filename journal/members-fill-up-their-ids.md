# Members fill up each other's commit IDs

A member loses IDs by damage, or by a restart on a disk so short that its checkpoints had let the oldest go. If it then leads, a resend
with no `SINCE` looks new.

| Option | Verdict |
|---|---|
| Members never let IDs go | They fill a small disk for good again. |
| Treat a start with fewer IDs as damage, and copy | The first plan. A copy needs room, and brings the primary's saved IDs, which on equal disks are cut too. A group on short disks would have no fit member after a restart. |
| Hand the term to a member that has more | That one may be short of room, and hand it back for that reason. The member that lacks them stays so. |
| Fetch the other's IDs from its memory, and merge | Chosen. It needs no disk and drops nothing, and it works in both directions. |
| Merge by adding the missing ones at the window's end | Old IDs would then push out newer ones. So the window is built again, in order. |

Every append and answer says from which version on its sender has all IDs. Until the primary has all that the others have, it runs no commit with an
unknown ID and no `SINCE`. That is `LOADING`, since clients resend on it, and the answer will come.

A member that is down cannot say what it has. So each keeps the version from which the *group* has them, which rises only when all members
have answered and none has more. A primary that begins later than that has lost some of its own, and waits for the absent member. One that has lost
none never waits, so an ordinary takeover is as before. A commit with `SINCE` does not wait for an absent member either, and `group remove` ends the wait.

The primary holds back a returning member's copy until it has that member's IDs, since a copy replaces them.

The cost falls only on a group that has lost IDs: the member that lacks them holds up to three windows of 218 MB, and applies nothing while it merges.
IDs that no member has are gone, as on a single primary.
