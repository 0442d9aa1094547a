# Follower machine put back

- **Found by:** a check of old disks.
- **Showed:** After `cp -a` of both its directories, a follower with no link read 102 and then 2 under one restore id.
- **Cause:** The witness came back with the data, and agreed with it.
- **Fix:** A [seal](../a-durable-witness.md#telling-a-copy) tells a copied witness, and the follower takes a new restore id.
- **Test:** `tests/faults/old-disks/follower_machine_put_back.py`.
