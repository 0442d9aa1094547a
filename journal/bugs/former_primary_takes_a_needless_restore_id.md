# Former primary takes a needless restore id

- **Found by:** a check of promotions.
- **Showed:** A former primary that was restarted as a follower before it had caught up took a new restore id.
- **Cause:** Its witness said only that it needed a voucher, as after a loss.
- **Fix:** A doubt of its own says that what it has shown is known exactly.
- **Test:** `tests/faults/promotion/former_primary_restarts_before_it_rejoins.py`.
- **Since then:** it takes one on purpose, since [its disk may have gone back](rollback_hides_an_abandoned_version.md).
