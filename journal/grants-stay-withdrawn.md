# How a revocation and a withdrawn range stay so

## When to hold the tokens

| Option | Why not |
|---|---|
| Hold unless the witness has seen every jump and version of the backup | A backup from before a move passes that test on the machine that the primary has left. |
| Hold unless the operator vouches for a copy, and no follower has later commits | A revocation makes no commit. |
| Hold only in a database that has issued tokens | The promoted follower may have missed the issue too, and `join` can be revoked. |
| **Always, after a promotion or a restore** | Chosen. It deletes the guess. |

The cost is one more command before followers go on. Commits do not wait. A held primary used to refuse inquiries too, which
would now have kept it from fencing the primary that it replaced, so it answers those.

Binding relays by the primary's hold was a wrong guess: the hold of a fenced copy reached a relay that had none of its data. A backup now
says for itself that its node fed nobody.

## A definition's place in the log

| Option | Why not |
|---|---|
| An empty commit beside each change | It ranks survivors, but a member can have the commit and lack the definition. A single primary that is rolled back over one would be fenced. |
| A revoked name for each change | Every ship is sent that list, which would grow by 100 bytes for each change, for good. |
| A new field in an entry | Members of 0.4.0 could not read the log during an upgrade. |
| **One slot among the config's revoked names** | Chosen. It costs two entries for each change, and no rule of the group knows of slices. |

A single primary keeps its two synced copies, and has no entry. Its definitions are numbered by the version plus the time in
milliseconds. The time since the last commit would not do, as it starts again at each commit. Letting a primary insist on what it
defined in its own run would need no clock, but a replaced primary would then overrule its successor.

## A rollback with the clock

A primary that meets an unknown definition with a higher number was rolled back over it. Its own is older if it was in the snapshot, and newer if it was
made afterwards under a clock that went back. The numbers do not say which.

| Option | Why not |
|---|---|
| A commit for each change | The rollback would fence the primary, where it now mends itself. |
| Each definition lists its ancestors | Exact, but ships of 0.4.0 could not read it, and 11 spare bits in the number are too few. |
| The word of this run wins | A machine that is resumed with its memory, or a replaced primary, would overrule a later narrowing. |
| The keys that both allow | It leaks nothing, but silently makes a slice that nobody asked for. |
| **Hold the tokens** | Chosen. The primary has proof that it lost changes, and revocations may be among them. |

It holds if the definition has other ranges than its own. Anything from before a promotion returns by itself, since the operator has confirmed for that already.
The cost is that a rollback over any change of a slice stops every follower until `token confirm`. A narrowing was at first let through, which [undid newer changes](bugs/forgotten_narrower_slice_undoes_a_newer_one.md).

## One name, two ids

Deriving the id from the name would make a repeated `slice set` reach the old ship. But if a removal was forgotten too, the sold
ship would get its successor's ranges, and the random ids of 0.4.0 would remain. So the primary brings each id into line with
the last word on its name. A removal costs a second revoked name, and `slice set` with unchanged ranges costs each of its ships a small delta.

## A copied ticket

Encrypting a delta to its token would need nothing of the operator, but needs a new ticket and a new file format. Naming the receiver
was enough. The slice is asked for where slices differ, and the token once any has lost its right. Until then, every holder of a token may have those keys anyway.

## What has no fix yet

**A relay that is cut off feeds a revoked token.** Its disk and messages are the same as if nothing had been revoked, and then it must feed. Only tokens or lists
that expire would bound that. A revocation travels ahead of later commits, so the thief gets none of those:
`test_a_relay_that_missed_a_revocation_passes_on_no_commit_made_after_it`.

**Deleted text stays until `compact`.** Overwriting it at once would not reach the blocks that a file system or an SSD has moved. Only encryption with keys that can be
thrown away would. A key that bounds a page is under the signed hash, so no node can drop it alone. `test_compact_leaves_a_ship_nothing_of_a_withdrawn_range` shows what holds.
