# Keeping a failed import's commits from following its resume

| Option | Verdict |
|---|---|
| Reset the socket on failure | Cannot recall what a proxy or the node already has, and a killed process runs no code. |
| A guard key, tested by `IF` in each commit | Works on any release, but puts a key that no user wrote into ranges, changes and exports, and leaves it there after a kill. |
| A request that closes the old connection | New protocol, so nothing against a 0.1.0 or 0.2.0 primary. |
| The same IDs in both runs | Needs both runs to cut commits alike, which a corrected input breaks. |
| IDs reserved in the note, and used up by the next run | Chosen. |

The note reserves 128 IDs at a time, so one more sync for each 32 MiB. A killed import leaves at most 128 unused and 129
in flight; a failure that it survives leaves only those in flight. Each costs the next import one empty commit, all in one
pipeline. A failed condition would take no version, but earlier releases forget its ID.

`SINCE` is the latest version that the import has seen, so a commit that is later than the primary's memory of IDs gets
`UNKNOWN`. Release 0.1.0 has no `SINCE`, and remembers 1,000,000 IDs.
