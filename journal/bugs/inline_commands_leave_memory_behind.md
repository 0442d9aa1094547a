# Inline commands left memory behind

- **Found by:** a check of limits.
- **How it showed:** 9,000 idle clients held 540 MB.
- **Cause:** the parser kept its buffer of unquoted words.
- **Fix:** it frees any over 4 KiB after the request.
- **Test:** `tests/faults/limits/inline_commands_leave_memory_behind.py`.
