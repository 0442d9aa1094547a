# Slow followers that came in turn held up commits

- Found by: a third check of operators' tools.
- Showed: under `--sync-followers 1`, no reply in 20 s, with 17 ships at 50 kB/s and values of 8 MB.
- Cause: all bodies that could be shared had one limit on chunks in memory. The ships filled it, and the depot's body had none. No release had it.
- Fix: see [chunks in memory](../chunks-in-memory.md). The slowest commit takes 0.6 s.
- Test: `tests/faults/fleet/slow_followers_that_come_in_turn_hold_up_commits.py`.
