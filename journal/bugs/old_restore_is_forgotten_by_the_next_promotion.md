# What a jump of 0.4.0 had abandoned passed for a rival after the next jump

- **Found by:** the tester of the tools.
- **Showed:** A ship came back with a commit that a restore on 0.4.0 had abandoned. It fenced a primary that 0.5.0 had since promoted. So did a header of that history in a relay's `proofs`, at the relay's next restart.
- **Cause:** Our [rival jumps](../rival-jumps.md). A jump of 0.4.0 names none that it knew of, and the old rule was applied only while it was the latest.
- **Fix:** The old rule holds for each such jump of the lineage.
- **Test:** `tests/faults/history/old_restore_is_forgotten_by_the_next_promotion.py`, and `Lineage.WhatAnEarlierReleasesJumpAbandonedStaysSoAfterALaterJump`.
