# A standby that was resumed with its memory never reported it

- **Found by:** the developer of history, by reading.
- **Showed:** It served without a booking that it had shown, and kept its restore id after it had caught up.
- **Cause:** A standby has no voucher, and the note in memory goes back with it.
- **Fix:** The primary tells it how far its run has answered, and it [takes a new id](../rollbacks-and-reboots.md#a-members-forgotten-life) if it does not recall that.
- **Still open:** A new primary knows of no earlier answers. That is `resumed-unheard`.
- **Test:** `Quorum.AStandbyThatDoesNotRecallItsOwnAnswerTakesANewRestoreId`. This script shows what is open.
