# Conditions fail closed

The tree tells when a key that exists was put. Of an absent key it tells only when its gap last changed. `WriteCheck` adds what the
node knows of deletes, and passes only if one of the two rules a write out.

| Option | Outcome |
|---|---|
| Stamps alone after a restart | Rejected. A range delete leaves one gap. One put into it, or the undo's own first batch, leaves the rest undecided. |
| The header keeps the version of the last delete | Rejected. Any delete elsewhere spoils the undo. |
| A log of all deleted keys, or tombstones | Rejected. It is unbounded, and needs room on a full disk, where deletes must work. |
| The header keeps an outline of 3 KB | Taken. Spans with the longest common prefix are joined first, so 2,000 deletes under `session/` leave a range delete elsewhere exact. |

Memory holds two periods of up to 50,000 keys and 1 MB of ranges exactly. A change collects its deletes in a `RecentErases` of its own, which
is dropped if it is a rehearsal or is refused.

An undecided condition is a `CONFLICT` and not `UNKNOWN` or `ABANDONED`: programs already answer it by reading again, and it is
logged with the commit's ID.

Costs: header format 3, work for each delete in the writer, and conflicts without cause within a span whose deletes were joined. A
promoted follower or refilled standby has no outline of the time before, so an undo there leans on stamps.
