# A new restore id fell below the data's

- **Found by:** the sweep of power losses in `tests/replica/restore_test.cpp`, once a change elsewhere moved its random numbers.
- **Showed:** A follower that had all it needed answered `LOADING` with no reason, until a later event made it draw again. Nothing wrong was shown.
- **Cause:** The power failed after the data had crossed a jump and before the witness had. After a reboot a follower must pass both of their ids, but it drew its new one from the witness's alone.
- **Fix:** It draws past both.
- **Test:** `Restore.AnAbandonedFollowerReportsItEvenIfItWasWipedOrLosesPowerAtAnyWrite`.
