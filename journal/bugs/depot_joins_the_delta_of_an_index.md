# A depot joined the delta of an index

Found by the tester of the fixes to transfers. A depot that lacked 5 MB joined a ship's delta, which also had 20 MB of long keys with empty values.

**Cause.** The survey of a floor counted 8 bytes for each key, however long.

**Fix.** It packs the sampled cells as a delta would, in groups of nearby versions.

**Test.** `DeltaProfile.CountsKeysAndShortValuesAsTheyPack`, and `tests/faults/transfers/depot_joins_the_delta_of_an_index.py`.
