# Passed over primary gives versions out again

**Found by** the tester of pairs and groups.

**How it showed.** A pair's survivor lost its disk, and the old primary, which had run all along, went on with it. It gave 200 acknowledged versions to other commits.

**Cause.** Only an election led to a skip, and the old primary held none.

**Fix.** A primary skips whenever it turns to another run of a seat.

**Test.** `tests/faults/seats/passed_over_primary_gives_versions_out_again.py`.
