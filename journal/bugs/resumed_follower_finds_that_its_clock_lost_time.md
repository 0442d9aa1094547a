# A resumed follower kept its id, though its clock showed the loss

- **Found by:** the developer of history, as what [the earlier fix](resumed_follower_reports_once_in_touch.md) left. The second reader of the limits found it to be a choice.
- **Showed:** A ship showed a booking from a cut-off relay, and was resumed from an earlier image. It served without the booking, and kept its restore id for good.
- **Cause:** Only the primary's note could tell it, and no report had moved that.
- **Fix, in part:** `LostTime` compares the follower's steady clock with the primary's signed uptime, and a loss of over 2 s [takes a new id](../../docs/internals/history.md#lost-time). It does not matter how the forgotten versions came.
  It counts from when the follower sent a question that the primary answered, so no delay and no relay can make up a loss. No format or message changes.
- **Cost:** A needless id, and no snapshot, after a pause of a virtual machine that stops its clocks for over 2 s. Likewise if the primary's clock gains that much, beyond 0.1%, while the follower is away.
  A follower below a relay asks for one more voucher each time its clock has lost 0.5 s. The simulator now allows a new id for each 2 s that it stops a node's clock.
- **Test:** `tests/faults/history/resumed_follower_finds_that_its_clock_lost_time.py`, and two of `Clocks` that name the restore id. The script stands in for a hypervisor; no real image was tried.
- **Wrong guess:** That `Freshness` asks for a new voucher after any loss. It does not if the wall clock ran on, so a second loss went unseen below a relay.
- **Still open:** `resumed-unheard`, where the clock shows no loss. In `resumed_follower_that_nobody_heard_keeps_its_id.py` the clocks run on, and the primary restarts.

| Would catch more | Why it was not built |
|---|---|
| A new id after any long gap between two ticks | Each stopped process, suspend or spell of swapping would cost one. That script's control forbids it. |
| Wall clocks, across runs of the primary | One wrong clock at a takeover would cost the whole fleet its ids. |
| A new id when its own wall clock steps ahead | It needs no primary, so it is the next to try. Each such step would cost an id, which the history checker's `clock_jump` forbids. |
| A relay saves whom it has fed | It leaves files and lost relays, and a relay could then cost a follower its id. |
