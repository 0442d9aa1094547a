# A replaced primary took a forget

- **Found by:** reading the code.
- **How it showed:** `forget` exited 0, and the new primary still listed the follower.
- **Cause:** it did not look at the fence.
- **Fix:** it waits for the primary to serve, as a revocation does. One that is mending its log still takes it, since it may be waiting for that follower.
- **Test:** `tests/faults/promotion/replaced_primary_takes_a_forget.py`.
