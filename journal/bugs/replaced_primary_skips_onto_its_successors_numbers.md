# A replaced primary skips onto its successor's numbers

- **Found by:** the simulator before 0.4.0; the second reader of the limits judged it a choice.
- **Showed:** A replaced primary restarted out of reach, and skipped to just ahead of its successor, which then took that version for its own.
- **Cause:** Both draw their numbers from the clock.
- **Fix:** None. [A random jump](../a-jump-below-lost-versions.md#a-random-jump-built) was built and taken out, and so were [ranges, classes and a capped skip](../numbers-set-aside.md). It is the known issue `version-given-twice`.
- **Test:** `tests/faults/history/replaced_primary_skips_onto_its_successors_numbers.py`, an expected failure.
