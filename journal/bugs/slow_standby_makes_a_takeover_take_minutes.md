# Slow standby makes a takeover take minutes

- **Found by** the tester of the safety of groups.
- **How it showed.** A standby with a slow disk fell minutes behind one client, and `takeover` timed out.
- **Cause.** Only a load that queued was slowed.
- **Fix.** `ApplyPace` gives commits half of the quickest standby's pace while it has over 5 s of work. A standby that applies late stands after the others, and `takeover` waits for as long as entries are being applied. It costs a pair the speed of its slower disk.
- **Tests.** `tests/faults/members/slow_standby_makes_a_takeover_take_minutes.py`, and `ApplyPace.*`.
