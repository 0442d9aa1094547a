# Returning ships took the disk from commits

Found by the tester of failures at scale. Eight ships took the commits' p99 from 0.01 s to between 3 and 6 s, and had no data after 45 s.

**Cause.** Eight surveys read every changed leaf at once, and not as patient reads. The choice between steps and a delta did the same.

**Fix.** All surveys share one worker and read patiently, and an estimate reads only a sample of the leaves. See [surveys](../surveys.md).

**Test.** `tests/faults/transfers/returning_ships_take_the_disk_from_commits.py`.
