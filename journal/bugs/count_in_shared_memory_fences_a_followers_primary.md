# A follower's count in shared memory fenced its primary

- **Found by:** the tester of the last fixes.
- **Showed:** Their containers shared `/dev/shm`, and had the same paths. The follower went on from a copy, and the primary was fenced at its next start.
- **Cause:** The count in memory was named by the database and the path, which both had.
- **Fix:** The name covers the node's id too.
- **Test:** `tests/faults/history/count_in_shared_memory_fences_a_followers_primary.py`.
