# Long lineages filled a relay's memory

Found by the tester of whole followers and relays. Thirty tiny steps, each with an unsigned lineage of 19 MB, took a relay with a cache of 64 MiB to 1.2 GB.

**Cause.** Each step kept its own copy of its lineage, unchecked, and no budget counted it. `NewLineage`, `BodyStart` and `CopyRequest` had the same hole.

**Fix.** A true lineage has no fixed bound, since each start adds to it. So a follower keeps one only if a signed header names it, and keeps one copy (`SignedLineages`). A source ignores a request for a copy or a rest whose positions are not signed.

**Test.** `tests/faults/transfers/long_lineages_fill_a_relays_memory.py`, and `Fleet.OnlyASignedLineageIsKeptAndOnlyOnce`.
