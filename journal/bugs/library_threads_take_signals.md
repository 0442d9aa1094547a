# The library's threads took the program's signals

- **Found by:** a check of the library, as a lead.
- **How it showed:** a program that opened a `Database`, and then blocked SIGTERM for `sigwait`, was killed by it.
- **Cause:** the library's threads kept the mask of the thread that started them, so the kernel delivered it there.
- **Fix:** every executor's thread starts with all signals blocked, but those of faults and profilers.
- **Test:** `Lifetime.AProgramThatBlocksASignalAfterOpeningGetsItFromSigwait`.
