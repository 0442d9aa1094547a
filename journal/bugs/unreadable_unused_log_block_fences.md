# Unreadable unused log block fences

- **Found by:** a check of damage and mending.
- **Showed:** An unreadable block past the log's last record fenced a primary for good.
- **Cause:** Such a tail was given up only after a follower had sent versions, and a level one has none.
- **Fix:** The witness is exact, so a primary that has all that it names gives the tail up.
- **Test:** `tests/faults/damage/unreadable_unused_log_block_fences.py`.
