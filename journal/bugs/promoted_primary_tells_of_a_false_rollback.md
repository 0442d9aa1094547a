# A promoted primary told a follower of a rollback that never was

- **Found by:** a check of the changes to promotions.
- **Showed:** A depot that had only caught up took a needless restore id.
- **Cause:** A regression of [vouching from the list](promotion_hides_a_rollback.md). The list moved with any report, where the notes move only after a voucher. I had seen that window, and wrongly took it for too short to matter.
- **Fix:** The list's version and restore id also move only after a voucher.
- **Test:** `tests/faults/promotion/promoted_primary_tells_of_a_false_rollback.py`.
