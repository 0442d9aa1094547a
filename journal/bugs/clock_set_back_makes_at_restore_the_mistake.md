# A clock that was set back made `--at` restore the mistake

- **Found by:** the tester of known bugs.
- **Showed:** `restore --at` the true time exited 0 with the later bad batch.
- **Cause:** Times were taken to be in order.
- **Fix:** A time within the stretch that the setback makes doubtful is refused, with both versions. A setback that leaves the points' times in order cannot be seen.
- **Test:** `tests/faults/tools/clock_set_back_makes_at_restore_the_mistake.py`.
