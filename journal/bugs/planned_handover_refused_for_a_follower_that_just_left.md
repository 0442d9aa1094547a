# A planned handover was refused for a follower that had just left

- **Found by:** the history checker's `handover`, in one run of five.
- **Showed:** After a clean stop `promote` exited 6, and named the former ids of wiped followers.
- **Cause:** Only a follower that had been silent for 10 s was excused. Each restart of the primary began that time again, and it had been restarted often. That is read from the code, since the run's files were gone.
- **Fix:** A clean stop excuses every follower that has left or has not reported in this run. The argument for the excuse never used the 10 s.
- **Test:** `Succession.NorIsOneThatHasOnlyJustLeft` and `Succession.NorOneThatLeftAsThePrimaryRestarted`.
