# A member's copy of the commit IDs starts again

**Found by** the developer of a member's copy, who left it as a known issue.

**How it showed.** A newcomer that was killed after each 3 MB had received 24 MB for 8 MB of IDs, and still lacked some. A change of primary did the same.

**Cause.** Each refill forgot the store's IDs, and was sent all of the primary's.

**Fix.** IDs come oldest first, so a store has every one from its `complete_since` up to just before its newest. A refill on the member's own history keeps them, if they begin no later
than the primary's, and asks for the rest. Each piece is saved, and is sized as a piece of pages is. The same script now needs 10 MB. An ordinary refill gains too: it no longer sends 218 MB that the member has.

| Option | Verdict |
|---|---|
| Save the offset in the primary's file | It means nothing to another primary. |
| Save a version in `DIR/member` | It must be reset by everything that moves the store. The store's own newest ID needs no such care. |
| Stage the IDs in a file | Twice the disk, and it needs the same order to go on from another primary. |

The order had one exception: a merge put the member's own IDs after the other's. It now merges them by version.

**What it costs.** A checkpoint for each piece of up to 1 MiB, which was not timed. The primary still reads the records that it leaves out. The copy starts again if the primary has
older IDs in memory than it has sent, which takes a nearly full disk there.

**Test.** `tests/faults/members/copy_of_commit_ids_starts_again.py`, and `CopyOfIds.*` in the simulator, which also changes the primary.
