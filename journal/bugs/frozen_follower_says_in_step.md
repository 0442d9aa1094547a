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

## With a rate, a budget or a short pace

These followers made no check at first, nor did any below such a relay or a relay of 0.4.0. The second reader found that to be a choice: they ping each second anyway, and idle at 2.2 kB/s.
They now check, with a least time between two challenges. A relay passes the longest time above it down in its pulse. Those who ask meanwhile share the next challenge.

| Option | Verdict |
|---|---|
| A challenge for each request | The first design. 50 polls a second [cost 15 kB/s](polls_below_a_relay_spend_its_budget.md). |
| One with each ping | Not built. Even a scrape every 15 s would wait half a second, and a round trip of over a second would pass the 2 s after which it says `catching_up`. |
| No `in_step` once a quota of checks is used | Not built. It is a wrong state in plain use. |
| **At once, but 250 ms after the last; up to 1 s, so that checks take a tenth of a low rate** | Chosen. A client that polls without a pause takes the link from 2,222 to 3,276 bytes a second. |

- **Cost:** Those bytes, for each follower that is polled. They are metered like all others. Once a budget has lengthened the pace, the checks stop. A client that asks again at once waits 250 ms to 1 s.
  So `polls_below_a_relay_spend_its_budget.py`, whose code is unchanged, takes 165 s for its 500 polls. A relay of 0.4.0 does not say that it is quiet, so polls below it can cost it 300 bytes a second.
- **The same mistake elsewhere:** A primary of 0.4.0 tells no uptime, so its voucher showed no freeze. It now counts only once the follower has the version that it names. And a follower that had only an anchor, and no proof,
  did not compare heartbeats with its clock.
- **Test:** `frozen_follower_takes_a_new_runs_voucher.py` and `frozen_follower_below_release_0_4_says_in_step.py` in `tests/faults/history`, which both fail on a7c2afe6, and three more of `AskedForStatus`.

## With a long pace

This is for a link that a pace of 2 s or more keeps quiet, whether the operator or a budget set it. A relay with followers is quiet only by its budget, and the link is then theirs too.

Take two runs in which the link fails just after an exchange. In the second, the machine then stands still with its clocks for longer than 2 s and the pace, while the primary commits. A client then asks for status.
The follower has read the same clocks, disk and bytes in both, so it cannot say `in_step` in the first without saying so in the second. Up to the next exchange, a run with a sound link looks the same too. So it must do one of these:

1. Exchange something with the primary for each request. Its bytes then grow with the polls on board, without bound. That is what a pace or a budget is there to prevent: a scrape every 15 s would double an idle ship's 55 MB a month.
2. Hold each request until its next exchange, up to 30 s. Clients and probes time out, and `INFO` must work in every state.
3. Never say `in_step` between exchanges. It then says `catching_up`, which means that it lags by more than its pace, while it does not.

Each breaks a promise that such a follower has, in plain use, to mend one that takes a hypervisor and a failed link. `history/frozen_ship_with_a_pace_says_in_step.py` shows what is left.

The second reader found this sound for a quiet follower.
