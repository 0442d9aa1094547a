# Older releases in a promotion

A node of 0.2.0 answers a survey, but its word is worth less than it looks. It forgets what it had before a restore. It keeps no word of a
jump and passes none down. As a relay it names every caller of the last 10 s. Five scripts lost acknowledged commits through these.

| Option | Outcome |
|---|---|
| A primary does not count older followers toward `--sync-followers` | Not built. Commits would stop when the primary is upgraded first. |
| Compare the follower's restore id with the list's last report | Not built. Followers get that report only along with another change, and it does nothing for the other two faults. |
| Excuse a primary that was stopped cleanly | Not built. No acknowledged commit is missing then, but the old primary can be started again, and an older follower confirms for it. |
| **With a synchronous list, a listed node of an older release is a reason to refuse** | Kept. Nothing has changed by then, and `promote` passes once that node is upgraded. |

The survey knows a dialled node's release by the link's protocol, and a caller's by the missing `heard_jump`. The callers that a relay names have no
field for it, so the relay names an older one with no list, which was already refused. No format changed.

An older relay's callers are hearsay with any list, except a closed one that is not synchronous: there the last version is known, and nobody must be told.

## Costs

- With `--sync-followers`, a failover, a handover or a primary's `restore` in mid-upgrade needs the remaining followers upgraded, or `--force`.
- Without it, after a crash, so does a ship that only an older relay has heard from.
- A follower that took a restore id under an older release, and has not been current since its upgrade, needs `--force`.

## Wrong guess

That the refusal was enough. Upgrading a restored follower, as the refusal advises, made `promote` lose the same 200 commits, since the converted
witness looked like that of a follower which had never had more. An older follower's restore id is 0 until it gives something up, so any other now leaves it in doubt.
