# `takeover --force` trusts the disks again after it has ended

- **Found by:** `simulate group`, in 1 of 3,000 seeds, where commits went on although the table of faults says that they wait.
- **Showed:** For 3 s after a forced takeover on a member that was behind, a member that restarted was confirmed at once. Had it been rolled back, commits could have been lost.
- **Cause:** The member passes the order on at every tick in which it hears no primary, so also while it stands after the switchover. The other took that for a new order.
- **Fix:** An order that was passed on ends once its receiver hears a primary.
- **Test:** `Seats.ForceTrustsTheDisksOnlyOnce`.
