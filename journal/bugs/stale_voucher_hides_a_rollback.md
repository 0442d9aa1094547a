# A stale primary's voucher hid a rollback

- **Found by:** the tester of the fixes to history.
- **Showed:** A depot went from version 3 to 2 under one restore id, though its machine remembered version 3.
- **Cause:** Any voucher passed for a bound on what the follower had shown. That of a rolled-back or replaced primary is none.
- **Fix:** No voucher [keeps an id](../rollbacks-and-reboots.md#the-wrong-guess-a-voucher-as-a-bound). A first fix only let the machine's memory overrule it, which left the hole after a reboot.
- **Test:** `tests/faults/history/stale_voucher_hides_a_rollback.py`, and `StartUp.APrimaryThatWasRolledBackTooHidesNoRollbackAfterAReboot`.
