# A replaced primary runs on to its successor's numbers

- **Found by:** the tester of the fixes to restores.
- **Showed:** A primary that had been promoted 0.9 s before was cut off and replaced. It took 900,000 commits, and acknowledged its successor's first version, which `WAITVERSION` then called kept.
- **Cause:** A jump goes to the clock, so a promoted primary has one number for each microsecond that it led.
- **Fix:** None. It is a third way to `version-given-twice`, and [four designs](../numbers-set-aside.md) failed. With the commit's epoch, `WAITVERSION` answers rightly.
- **Test:** `tests/faults/large/replaced_primary_runs_on_to_its_successors_numbers.py`, expected to fail.
