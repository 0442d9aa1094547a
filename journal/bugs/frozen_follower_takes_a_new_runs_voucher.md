# A frozen follower took a new run's voucher for proof of `in_step`

- **Found by:** the tester of the fixes to links.
- **Showed:** The primary restarted during the freeze. After its round trip the follower said `in_step`, and lacked a commit of 4 s ago.
- **Cause:** Only a heartbeat of the same run reveals a freeze. A proof of another run made it forget its dates, but [a voucher](frozen_follower_says_in_step.md) did not.
- **Fix:** It does so for both.
- **Test:** `RelayedProofs.CountNoLongerOnceAVoucherIsOfAnotherRun`. The tester's script still fails: its relay has a rate, so its follower [now makes no check](polls_below_a_relay_spend_its_budget.md), and it shows the known issue `frozen-in-step`.
