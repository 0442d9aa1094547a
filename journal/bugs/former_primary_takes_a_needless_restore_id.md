# Former primary takes a needless restore id

- **Found by:** the tester of promotions.
- **Showed:** A former primary that was restarted as a follower before it had caught up took a new restore id.
- **Cause:** Its witness said only that it needed a voucher, as after a loss.
- **Fix:** A doubt of its own says that what it has shown is known exactly.
- **Test:** `tests/faults/promotion/former_primary_takes_a_needless_restore_id.py`.
