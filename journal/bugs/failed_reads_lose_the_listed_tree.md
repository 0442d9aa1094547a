# A spell of failed reads cost a follower its whole tree

- **Found by:** [reading](../breaking-page-lists.md). No release had it.
- **Showed:** A follower started from lists, and a body came while its disk failed to read. Once the disk had recovered, every key still read as damaged, after a restart too.
- **Cause:** A change that waits for a checkpoint saves the listed pages that cannot be built as lost. That did not tell a failed read from wrong bytes, and the root is such a page.
- **Fix:** The change fails and is tried again, until reads have failed for 30 s. A repair in parts has the same patience.
- **Left:** After that the pages are given up, since a body may be the only repair.
- **Test:** `ListedStarts.NotEvenIfABodyIsWaiting`
