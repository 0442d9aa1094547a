# A follower whose clocks all stopped understates its lag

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
- A second attempt, for 0.5.0, waited without a thread and without a fixed limit. `STATUS` on a follower that was `in_step` sent a ping, and was answered at its proof, or once the follower's own clocks ended `in_step`.

  | Link | `STATUS`, median | It said | Just after a cut |
  |---|---|---|---|
  | Local | 2 ms | `in_step` | 1.5 s, `offline` |
  | Round trip of 1.55 s | 1.55 s | `in_step`, so the false `offline` is gone | 0.5 s, `catching_up` |
  | `--pace 20s` | 5 ms, and 329 bytes on the link for each request | `in_step` | 11.6 s, `offline` |

  It gave no false `in_step` in 6 freezes, where the present code gave one. That run needed a second request to wake the follower's loop: once libfaketime has set the clocks back, the loop's timers
  did not fire, and `frozen_follower_says_in_step.py` itself timed out. Why they did not was not established.

  It was not kept. A paced ship that loses its link would not answer status for a time that grows with its pace, though `INFO` must work in every state. Each local poll would spend its monthly budget.
  A limit on the wait brings back the false `offline`. It also covered only `STATUS`: `INFO`, HTTP, metrics and members need the same wait, as a call of `Node`.
- The third attempt [was kept](frozen_follower_says_in_step.md), for followers that do not spare their link.
- The primary's row for that follower is right, since its own clock dates the reports.
- Test: `tests/faults/fleet/follower_whose_clocks_stopped_understates_its_lag.py`, which checks what docs/guarantees.md still promises within this limit.
