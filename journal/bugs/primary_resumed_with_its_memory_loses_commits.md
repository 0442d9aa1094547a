# Primary resumed with its memory loses commits

**Found by** the tester of the known bugs.

**How it showed.** A pair's primary was taken back to a snapshot with its memory. It lacked 50 commits and gave their versions out again, and the standby confirmed the new ones and dropped them.

**Cause.** The standby took an entry of equal term and index for its own. The primary cut an answer that was beyond its log down to its log's end.

**Fix.** Entries are chained by a hash of their content. Every answer names the last entry of the standby, and a primary that lacks one of its own term steps down.

**Test.** `tests/faults/large/primary_resumed_with_its_memory_loses_commits.py`.
