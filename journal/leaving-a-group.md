# Leaving a group

`restore --force` on a member must apply entries that may never have been committed, and then jump. If it stops between the two,
the directory is a member's with a store that the group may contradict.

| Option | Verdict |
|---|---|
| Remove the member's files first | A refusal or an interruption unmakes the member, perhaps just as the others come back. |
| Mark the store as forked, and replace it by a copy | Reads, seals and a caretaker's term would each need a guard. A lone survivor could not lead. |
| Compare epochs when an entry is skipped | Kept as a check. It is too late for reads, and conflicts have no epoch. |
| Keep the entries' commits in the store's log alone, and drop that log | Chosen. |

The restore makes a checkpoint, and names it in `DIR/leaving`. A member that starts and finds that checkpoint still the last removes the
store's log, and applies what is committed as after any crash. The jump's checkpoint is the point of no return: after it a member refuses to start, and the
restore can be repeated. The member's files go last, and `DIR/member` last of those.
