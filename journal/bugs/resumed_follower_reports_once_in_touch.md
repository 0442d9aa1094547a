# A follower that was resumed with its memory never reported it

- **Found by:** the developer of history, in writing the proofs of limits.
- **Showed:** It served without a booking that it had shown, under the same restore id, even once it had a link.
- **Cause:** It asked for a voucher only as it started.
- **Fix:** It [asks on every link](../rollbacks-and-reboots.md#a-follower-that-is-resumed-with-its-memory).
- **Test:** `tests/faults/history/resumed_follower_reports_once_in_touch.py`, and `StartUp.ALaterLinkTellsAFollowerOfALifeThatItHasForgotten`. `resumed_follower_that_nobody_heard_keeps_its_id.py` shows what is left, and is expected to fail.
