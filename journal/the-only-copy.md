# Never destroying the only copy

Followers and members cut their log as they opened, wherever the replay stopped. Each assumed that another node had the rest. A survivor and a former
primary have no such node, and a read that fails once is no damage at all.

| Option | Against |
|---|---|
| Exit on any failed read | A bad sector usually shows as a failed read, and a ship must mend that by itself. |
| Exit unless the witness says "follower" | A follower can have the only copy too, and the operator could still not get at the sound commits. |
| Move the log aside at the start | It needs room, a way to take it back, and a way to erase it for `compact` and for slices. |
| Put the cut off until the first change | None found. Only this one was built. |

The first change says which history the node goes on with, and so whether the rest is elsewhere. `src/replica/unreplayed_log.h` has the rule.

| Place that discards | When it may |
|---|---|
| A follower's or member's log beyond a gap | At the first change. If that abandons what the node had shown, sound commits are saved first, and a failed read refuses it. |
| A single primary's log | Once it has all that its witness and its followers know of, as before |
| The log, in `restore` and `promote` | When the operator accepts the loss. Sound commits are saved first. |
| The tree of abandoned versions | Once its changes are saved. Only wrong bytes are skipped. |
| `ids.*` | A failed read leaves the header naming that part. After wrong bytes, the IDs on both sides are saved again. |
| `entries.*` | Once a primary sends a copy, as before |
| A whole store | If both headers have wrong bytes or are missing, and it was a follower's or a primary sends a copy, as before |

**Cost.** A node whose abandoned versions lie behind a sector that never reads again waits for an operator. It used to go on without them.

**Not saved.** A follower's log has deltas, which mean nothing without the version before them. So beyond wrong bytes, only a primary's or a member's commits can be saved.

A lack of memory in zstd passed for damage in three places, and now throws as any other lack of memory does. `LackOfMemory.*` provokes it for a chunk and for a dictionary.
