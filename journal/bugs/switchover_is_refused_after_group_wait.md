# A switchover was refused after `group wait`

- Found by: the benchmark, and traced by the tester of tests that fail by chance.
- Showed: `group wait` passed while the member was 20,000 commits behind, and `switchover` then exited 2.
- Cause: The wait needed entries to be synced, and a switchover needs them applied.
- Fix: A member's row has `in_step`, which is the switchover's own test, and also needs all that the member had missed to be applied. `group wait` waits for it. The first try lacked that second part, and a cold member then took over 5 s for its last megabyte. So the command also waits longer for a successor that has won. The benchmark's retry is gone.
- Test: `tests/faults/members/switchover_is_refused_after_group_wait.py`.
