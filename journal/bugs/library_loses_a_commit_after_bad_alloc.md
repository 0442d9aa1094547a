# The library lost a commit after a lack of memory

- **Found by:** the tester of clients.
- **Showed:** One commit threw `std::bad_alloc`. After a kill, the next acknowledged commit was missing.
- **Cause:** The exception came between the record and the move of the tip, so the next commit was logged with the same version. The replay passed over that in silence.
- **Fix:** Any exception but an `Error`, in a commit or a checkpoint, stops writes until the store is opened again. A replay that meets a version twice reports damage.
- **Test:** `tests/faults/recovery/library_loses_a_commit_after_bad_alloc.py`.
