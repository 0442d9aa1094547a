# Primary machine put back

- **Found by:** a check of old disks.
- **Showed:** After `cp -a` of both its directories, a primary gave 100 versions out twice.
- **Cause:** The witness came back with the data, and agreed with it.
- **Fix:** A [seal](../a-durable-witness.md#telling-a-copy) tells a copied witness. The primary takes what its followers
  have, waits until all have called, and goes on under a new restore id, with the versions up to the time in microseconds
  skipped.
- **Test:** `tests/faults/old-disks/primary_machine_put_back.py`, and `tests/fleet/mending_test.cpp`.
