# A passing read error cut a survivor's only log

- **Found by:** the tester of failing disks.
- **Showed:** One block failed to read at one start. The log went from 95 MB to 3 kB, and 3 of 200 acknowledged commits were left.
- **Cause:** A member took the error for damage, and cut its log as it opened, assuming that the group had the rest.
- **Fix:** The rest stays until the store's first change, which for a member comes from its entries or a refill. Each start tries it again, and says why it stopped. See [the-only-copy.md](../the-only-copy.md).
- **Test:** `tests/faults/recovery/passing_read_error_cuts_a_survivors_log.py`, and `Recovery.WhatOneStartCouldNotReadIsThereForTheNext`.
