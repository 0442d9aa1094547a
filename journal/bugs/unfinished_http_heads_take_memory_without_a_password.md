# Unfinished HTTP heads took memory without a password

- **Found by:** a check of limits.
- **How it showed:** 3,000 connections held 1.7 GB.
- **Cause:** Beast stored every field, at about 75 bytes each, and only bodies were claimed.
- **Fix:** a parser of our own on Beast's keeps only the fields that are used, and they are claimed.
- **Test:** `tests/faults/limits/unfinished_http_heads_take_memory_without_a_password.py`.
