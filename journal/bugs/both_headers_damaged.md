# A primary with both headers damaged does not start

- **Found by:** the list of known bugs.
- **Showed:** It exited, with its pages and its log sound, and the commits that no follower had were lost.
- **Cause:** Both copies were on one disk, and nothing else says where the root is.
- **Fix:** The primary keeps a third beside its witness. It is copied within 2 s of a checkpoint and not as part of it, so that the state disk cannot hold one up. An older one is safe: pages and log that have changed since fail their checksums, and the witness knows the version.
- **Test:** `tests/faults/damage/both_headers_damaged.py`.
