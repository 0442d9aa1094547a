# A forked worker kept the library's lock after its parent's crash

- **Found by:** a check of the core.
- **How it showed:** the restart was refused as locked while the worker lived.
- **Cause:** a child shares an `flock`, and a crash does not unlock it.
- **Fix:** a child gets a useless descriptor in place of each locked one.
- **Test:** `tests/faults/library/library_stays_locked_after_a_crash.py`.
