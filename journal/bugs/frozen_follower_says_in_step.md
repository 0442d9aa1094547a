# A frozen follower said `in_step`

- **Found by:** the second reader of the limits, as [the part of a limit that was a choice](follower_whose_clocks_stopped_understates_its_lag.md).
- **Showed:** After 3 s frozen with all its clocks, and with its link down, a follower that lacked a commit said `in_step` for 1.5 s.
- **Cause:** Status answered from what the follower knew before the request.
- **Fix:** `STATUS`, `INFO`, `/v1/status` and `/metrics` wait for a voucher that was asked for after the request, if they would say `in_step`. The wait ends with that state, and after 2 s it ends the state.
  A signed voucher also keeps a relay from answering in the primary's place.
- **Cost:** Such an answer takes a round trip, about 200 bytes and one signature. Clients that wait together share them. `/readyz` does not wait, so its body can still name the old state.
- **Why the second attempt hung:** libfaketime moves the monotonic clock to the wall clock's value, and does not wrap `pthread_cond_clockwait`. So an executor's timers fire only when something else wakes it.
  The server now ends the wait by itself after 2.5 to 3.5 s, which it needs for a hung disk anyway.
- **Test:** `tests/faults/history/frozen_follower_says_in_step.py`, and `AskedForStatus`.

## With a pace, a rate or a budget

Take two runs in which the link fails just after an exchange. In the second, the machine then stands still with its clocks for longer than 2 s and the pace, while the primary commits. A client then asks for status.
The follower has read the same clocks, disk and bytes in both, so it cannot say `in_step` in the first without saying so in the second. Up to the next exchange, a run with a sound link looks the same too. So it must do one of these:

1. Exchange something with the primary for each request. Its bytes then grow with the polls on board, without bound. That is what a pace or a budget is there to prevent: a scrape every 15 s would double an idle ship's 55 MB a month.
2. Hold each request until its next exchange, up to 30 s. Clients and probes time out, and `INFO` must work in every state.
3. Never say `in_step` between exchanges. It then says `catching_up`, which means that it lags by more than its pace, while it does not.

Each breaks a promise that such a follower has, in plain use, to mend one that takes a hypervisor and a failed link. `history/frozen_ship_with_a_pace_says_in_step.py` shows what is left.

The second reader found this sound only for a quiet follower, with a pace of 2 s or more. One with just a rate or an unspent budget pings each second anyway. A challenge with each such ping would serve all who wait, for a
wait of about a second. That is not built, so for those followers the issue is a choice.
