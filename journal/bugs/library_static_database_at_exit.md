# A static Database corrupts the heap at exit

- **Found by:** a check of the library.
- **Showed:** 176 of 238 runs died at exit, and in one directory of 40 the last checkpoint saved wrong bytes and exited 0.
- **Cause:** `exit` destroys a thread's thread_locals, and runs OpenSSL's cleanup, before the statics. The closing checkpoint then used freed scratch strings. That it could succeed is inferred: the allocator gave a freed buffer out again, so a patch was made against bytes that were no longer the earlier page, and a record's checksum covers only the patch as made.
- **Fix:** `per_thread` storage outlives thread_locals, the disk, clock and scheduler are never destroyed, and hashing and randomness use no global state of OpenSSL.
- **Test:** `tests/faults/library/library_static_database_at_exit.py`, and `tests/library/lifetime_test.cpp`, also under AddressSanitizer.
