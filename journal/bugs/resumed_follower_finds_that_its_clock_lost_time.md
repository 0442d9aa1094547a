# A resumed follower kept its id, though its clock showed the loss

- **Found by:** the developer of history, as what [the earlier fix](resumed_follower_reports_once_in_touch.md) left. The second reader of the limits found it to be a choice.
- **Showed:** A ship showed a booking from a cut-off relay, and was resumed from an earlier image. It served without the booking, and kept its restore id for good.
- **Cause:** Only the primary's note could tell it, and no report had moved that.
- **Fix, in part:** `LostTime` compares the follower's steady clock with the primary's signed uptime, and a loss beyond a margin [takes a new id](../../docs/internals/history.md#lost-time). The margin is 2 s, plus [a round trip](round_trip_hides_lost_time.md), plus [a fifth](slewed_clock_costs_restore_ids.md) of the time since the primary's last answer. It does not matter how the forgotten versions came.
  It counts from when the follower sent a question that the primary answered, so no delay and no relay can make up a loss. No format or message changes.
- **Cost:** A needless id, and no snapshot, after a pause of a virtual machine that stops its clocks for longer than the margin. Likewise if the primary's clock gains that much.
  A follower below a relay asks for one more voucher each time its clock has lost 0.5 s beyond that fifth.
- **Simulator:** It allows a follower one new id for each freeze, once its stopped time totals over 2 s. At first it allowed any node one for each freeze and one more for each 2 s, which the fix's tester found too lax.
- **Test:** `tests/faults/history/resumed_follower_finds_that_its_clock_lost_time.py`, and two of `Clocks` that name the restore id. The script stands in for a hypervisor; no real image was tried.
- **Wrong guess:** That `Freshness` asks for a new voucher after any loss. It does not if the wall clock ran on, so a second loss went unseen below a relay.
- **Still open:** `resumed-unheard`, where the clock shows no loss, or one within the margin: 12 minutes after an hour away. In `resumed_follower_that_nobody_heard_keeps_its_id.py` the clocks run on, and the primary restarts.

| Would catch more | Why it was not built |
|---|---|
| A new id after any long gap between two ticks | Each stopped process, suspend or spell of swapping would cost one. That script's control forbids it. |
| Wall clocks, across runs of the primary | One wrong clock at a takeover would cost the whole fleet its ids. |
| A new id when its own wall clock steps ahead | It needs no primary, so it is the next to try. Each such step would cost an id, which the history checker's `clock_jump` forbids. |
| A relay saves whom it has fed | It leaves files and lost relays, and a relay could then cost a follower its id. |
