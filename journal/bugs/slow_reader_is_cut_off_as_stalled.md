# A slow reader was cut off as stalled

- **Found by:** a check of limits.
- **How it showed:** it was closed after reading 29 KiB in 30 s.
- **Cause:** progress counted only when the kernel took more, which needs 128 KiB to leave.
- **Fix:** each look at a connection with a backlog also counts what has left the kernel's queue.
- **Test:** `tests/faults/limits/slow_reader_is_cut_off_as_stalled.py`.
