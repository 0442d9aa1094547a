# A stale primary's voucher hid a rollback

- **Found by:** the tester of the fixes to history.
- **Showed:** A depot went from version 3 to 2 under one restore id, though its machine remembered version 3.
- **Cause:** Any voucher passed for a bound on what the follower had shown. That of a rolled-back or replaced primary is none.
- **Fix:** A follower that would serve without what its machine remembers takes a new id, whoever vouches. After a reboot the voucher is still trusted, which is [a choice](../proofs-of-limits.md#choices-and-so-known-issues).
- **Test:** `tests/faults/history/stale_voucher_hides_a_rollback.py`.
