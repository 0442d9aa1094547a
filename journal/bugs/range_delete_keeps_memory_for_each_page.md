# A range delete kept 16 bytes for each page that it dropped

- **Found by:** work on wide commits, by reading.
- **Showed:** Memory outside every limit, until the next checkpoint: 800 MB for 50 million pages, on the primary and on each follower.
- **Cause:** The change and the tip each listed every dropped page, for the checkpoint to count.
- **Fix:** A stored subtree of 128 pages or more that goes whole is listed by its root, and the checkpoint walks it again. That reads its pointer pages twice.
  Counting at once was rejected: a patched leaf needs a read, and commits would wait for it.
- **Test:** `tests/store/dropped_pages_test.cpp`.
