# A pause in a switchover crashed the old primary

- Found by: the tester of known bugs.
- Showed: A pause of 1 s at one point ended it with SIGSEGV.
- Cause: It asked twice who the primary was, and the answer depends on the clock. The handling of a fence did the same.
- Fix: Both ask once.
- Test: `tests/faults/members/pause_in_a_switchover_crashes_the_old_primary.py`.
