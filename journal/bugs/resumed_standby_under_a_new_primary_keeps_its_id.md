# A standby that was resumed with its memory never reported it

- **Found by:** the developer of history, by reading.
- **Showed:** It served without a booking that it had shown, and kept its restore id after it had caught up.
- **Cause:** A standby has no voucher, and the note in memory goes back with it.
- **Fix:** The primary tells it how far its run has answered, and it [takes a new id](../rollbacks-and-reboots.md#a-members-forgotten-life) if it does not recall that.
- **The second fix:** A new or restarted primary knew of no earlier answers, and no primary told it of a later run. Members now [pass the answers on, and read the rest from the log](../rollbacks-and-reboots.md#under-another-primary).
- **Cost:** One byte in a pair's `Append`, and about 14 for each further member. A member whose clone has held its seat takes a new restore id.
- **On the way:** The longer messages shifted the simulator's timing, and `Group.ASwitchoverGoesToTheNamedStandby` took 118 ms of its 100. A switchover waits for a fresh answer, and an idle primary asked for it
  only at the next heartbeat. It now asks at once. The test is unchanged.
- **Still open:** A few cases that [need a second round of syncs](../rollbacks-and-reboots.md#under-another-primary). They are part of `resumed-unheard`.
- **Test:** `tests/faults/history/resumed_standby_under_a_new_primary_keeps_its_id.py` for a later run. No script can resume a process twice, so the simulator has the same run: `ResumedStandby`, and
  `Quorum.AStandbyThatDoesNotRecallItsOwnAnswerTakesANewRestoreId`.
