# Polls below a relay spent its budget

- **Found by:** the tester of the fixes to links.
- **Showed:** Each `INFO` on a follower without limits cost its relay's metered link 300 bytes.
- **Cause:** [The check of `in_step`](frozen_follower_says_in_step.md) looked only at the follower's own limits.
- **Fix:** A pulse says whether a relay above has any, and its followers then make no check. That left them the wrong answer, so the pulse now says
  [how often they may check](frozen_follower_says_in_step.md#with-a-rate-a-budget-or-a-short-pace).
- **Test:** `tests/faults/links/polls_below_a_relay_spend_its_budget.py`.
