# A primary's repair goes into the log

**Problem.** A repair (a graft) at first changed only memory, and asked for an early checkpoint. A commit to the
repaired page was logged and acknowledged at once. After a crash before that checkpoint, replay needed the damaged
page again, so the primary refused to start, and `tidemark restore` would have cut the log at that commit. It was
found by reading the code, and shown by `Drafts.ACommitToAGraftedPageSurvivesACrashBeforeTheNextCheckpoint`. The
simulator had passed it, because it lets a damaged primary be rescued.

| Option | For | Against |
|---|---|---|
| Hold commits until the checkpoint ends | No new record | Every repair stalls all commits, and on a full disk for good |
| Log the body that the follower sent | Little code | The store would need the transfer code to open a primary |
| Log the repaired pages (c7c6588) | No stall; the store replays it alone | One more kind of record |

Only the last was built, so there are no timings to compare.

**What remains.** A page can rot on disk while its cached copy takes commits. A crash before the next checkpoint then
leaves a log that cannot be replayed. Closing that gap would mean logging each page's image at its first change,
which was not tried. The primary now [mends itself](mending-the-log.md) from a follower instead.
