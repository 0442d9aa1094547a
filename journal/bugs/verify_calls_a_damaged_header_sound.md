# Verify calls a damaged header sound

- **Found by:** a check of the operator's tools.
- **Showed:** `verify` exited with 0 on a directory one of whose two headers was zeros, and left it so.
- **Cause:** A regression. Opening a store silently rewrites such a header, and since `verify` was made read-only that write goes nowhere.
- **Fix:** `verify` names a header that is damaged, unreadable or missing, says that a start mends it, and calls the directory "otherwise sound". It
  still writes nothing. A header that is only older than the other is what a crash leaves, and passes. Exiting with 3 was tried, and failed
  `verify_fails_on_a_read_only_mount`: nothing is lost, and 0.2.0 exits with 0 too.
- **Test:** `tests/faults/damage/verify_calls_a_damaged_header_sound.py`.
