# Primary machine put back

- **Found by:** the tester of old disks.
- **Showed:** After `cp -a` of both its directories, a primary gave 100 versions out twice.
- **Cause:** The witness came back with the data, and agreed with it.
- **Fix:** A [seal](../a-durable-witness.md#telling-a-copy) tells a copied witness, and the primary waits for its followers
  or an operator.
- **Test:** `tests/faults/old-disks/primary_machine_put_back.py`.
