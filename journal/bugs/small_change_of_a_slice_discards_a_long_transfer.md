# A small change of a slice discarded a long transfer

- **Found by** the tester of "slices and ships".
- **How it showed:** A ship with 40 MB of 50 fetched all again after one prefix was added.
- **Cause:** Both ends built only on a part with the same definition.
- **Fix:** The part stays, with gaps where the definitions differ and at their edges.
- **Test:** `tests/faults/links/small_change_of_a_slice_discards_a_long_transfer.py` and `ClippedTree.WhatWasBuiltCountsTowardOtherDefinitions`.
