# A follower whose clocks all stopped understates its lag (K16)

- Found by: reading. Shown by work on the fleet, with libfaketime.
- Showed: after 15 s frozen, and with its link down, `in_step` with 72 ms. It said `offline` 1.5 s later, and its lag stayed 15 s too low.
- Cause: nothing on that machine counted the time. With a link, the first heartbeat from the future makes it forget its dates.
- Fix: none is possible for the lag. In one history the link goes down at time T, and status is asked for at T + 1 s. In the other the link goes down at T, the machine stands still
  with its clocks for any time D, and status is asked for a second after that. The primary commits just after T in both. The follower reads the same clocks, disk and bytes in both,
  so it gives the same number, and a large enough D makes any number too low.
- `in_step` differs: only a round trip that begins after the request rules out the second history. That was built. `INFO` and status sent a ping, and waited up to 1.5 s for its proof.

  | Without that proof it said | The script | Why it was not kept |
  |---|---|---|
  | `offline`, with the lag by its clocks | No false `in_step`, but 10 answers of 10 understated the lag | `INFO`, which Redis clients send as they connect, took 600 ms on a ship's link, against under 1, and 1.5 s just after a cut. A link with a round trip of 1.55 s was always `offline` while it was in step. |
  | `offline`, with no finite lag | Passed | The same, and no follower without a link could say how old its data is, which is when that matters most. |

  The wait also held a client thread, so a `READ` beside 40 clients that polled `INFO` took 604 ms, against 14. An asynchronous wait would end that, and none of the rest.
- The primary's row for that follower is right, since its own clock dates the reports.
- Test: `tests/faults/fleet/follower_whose_clocks_stopped_understates_its_lag.py`, which checks what docs/guarantees.md still promises within this limit.
