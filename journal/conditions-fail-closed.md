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

At first each change drew its own outline, and 300,000 scattered deletes took 1.2 to 1.6 s against 0.6 to 0.8 s in 0.4.0. With a change's keys
going straight into the store's outline, they took 1.1 to 1.7 s against 1.2 to 1.6 s. Both comparisons ran on a busy machine.
