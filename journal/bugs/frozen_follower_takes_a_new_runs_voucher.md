# A frozen follower took a new run's voucher for proof of `in_step`

- **Found by:** the tester of the fixes to links.
- **Showed:** The primary restarted during the freeze. After its round trip the follower said `in_step`, and lacked a commit of 4 s ago.
- **Cause:** Only a heartbeat of the same run reveals a freeze. A proof of another run made it forget its dates, but [a voucher](frozen_follower_says_in_step.md) did not.
- **Fix:** It does so for both.
  The script still failed after that, since its relay has a rate, and its follower [made no check](polls_below_a_relay_spend_its_budget.md). [It does now](frozen_follower_says_in_step.md#with-a-rate-a-budget-or-a-short-pace).
- **Test:** `tests/faults/history/frozen_follower_takes_a_new_runs_voucher.py`, and `RelayedProofs.CountNoLongerOnceAVoucherIsOfAnotherRun`.
