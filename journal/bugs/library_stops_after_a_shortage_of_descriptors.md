# library_stops_after_a_shortage_of_descriptors

- **Finder:** the tester of clients
- **Kind:** promise (minor)
- **Promise:** X9, if it covers the library ("if the store lacks a descriptor, commits wait or get NOSPACE until it has one"); L4 (`kIo` is for a failed write or sync)
- **How it shows:** A program on the library briefly has only a few free descriptors. With none it gets `kNoSpace`, but with about one it gets `kIo`, "check the disk, then restart", and every commit fails until reopening, on a sound disk. Nothing is lost.
- **Cause:** `sync_directory` opens the directory inside `health.insist` (`src/store/disk/log.cpp:262`, `src/store/disk/manifest.cpp:163`), so `EMFILE` there is final. A server fills a reserve of descriptors, and the library does not.
- **Runs:** 3 of 3 fail; control 2 of 2 pass, at 55fdac45.
- **Fix:** The disk of a store keeps the store's directory open, so syncing it needs no descriptor. A reserve was rejected, since the program's other threads can take what it gives back. So was a retry: the header's renames cannot be taken back. It costs one descriptor.
- **Test:** `tests/faults/recovery/library_stops_after_a_shortage_of_descriptors.py`.
