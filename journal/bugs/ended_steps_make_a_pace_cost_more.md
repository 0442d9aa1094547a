# Steps that were ended made a pace cost more

- Found by: the tester of [the fix that ends such steps](slow_paced_step_fills_the_primarys_disk.md). It is older than that fix, which made it come sooner.
- Showed: with `--pin-mb 50` and small edits of 1 kB values, a follower with `--pace 10s` received 121 MB in 45 s, and one with no pace 1.1. Before that fix it received 0.8, but 140 with `--pin-mb 30`.
- Cause: each step was ended part way, and the delta that crossed its gap seems to carry those values whole. The next step was as long, and ended likewise.
- Fix: a step that is ended halves the interval, which does not grow again for 360 paces. The same run then took 41 MB, twice, which is one delta. On three busy cores it took 80 to 113 MB in eight runs, against 120 without the halving. No test fails without it.
- Second fix: a step is made early once its head has used a quarter of what the budget for old pages had left. The paced follower then took 0.8 MB against the other's 1.1, with `--pin-mb 50` and with 30, where it had taken 97 and 133.
- Wrong guess: the first version read the figure by which holds are ended. That leaves out a transfer's first 5 s, so the step still came too late once in each run.
- Wrong guess: the second version also counted memory. `at-sea` with caches of 256 MB then took 15.7 kbit/s against 11.9, so only the disk counts now. It then took 13.9, in a window of 30 s. Over the whole run, the ships' bytes were 0.26 of a log's before, 0.29 with that version, and 0.26 now. These are single runs.
- Left: at a load average of 188 on 32 cores, the script took 135 MB, and beside other heavy work 90. Five runs on a quieter machine passed. Each step was ended after 6 to 8 s, most likely since the primary encoded more slowly than the edits came, and then no length of step helps. The script now needs idle cores.
- Why the first fix stays: without it one follower's pace makes the primary refuse commits.
- Test: `tests/faults/full-disks/ended_steps_make_a_pace_cost_more.py`.
