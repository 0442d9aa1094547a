# The count in shared memory fenced another container

- **Found by:** the tester of the late fixes.
- **Showed:** Two containers shared `/dev/shm`, and had the same paths. Moving one primary fenced the other at its next start.
- **Cause:** The count in memory, new in the same fix, was named by the path alone.
- **Fix:** The name covers the database too.
- **Test:** `tests/faults/history/count_in_shared_memory_fences_another_container.py`.
