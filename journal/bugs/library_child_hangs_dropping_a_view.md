# A forked child hangs when it drops a View

- **Found by:** a check of the library's fixes.
- **Showed:** One child in about 200 never ended.
- **Cause:** Letting a snapshot go takes a lock, which another thread held at the fork.
- **Fix:** A child leaves the snapshot alone, as it does the store.
- **Test:** `tests/faults/library/library_child_hangs_dropping_a_view.py`.
