# Short records hid another follower's import

Found by the tester of the fixes to transfers. A depot that lacked only short records that pack well was sent an import of 4 MB again.

**Cause.** The survey of a floor counted a value of under 128 bytes as if it did not pack, so the import seemed to add little.

**Fix.** As for [the index](depot_joins_the_delta_of_an_index.md).

**Test.** `DeltaProfile.CountsKeysAndShortValuesAsTheyPack`, and `tests/faults/transfers/short_records_hide_anothers_import.py`.
