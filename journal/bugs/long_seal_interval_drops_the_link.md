# A long seal interval made followers drop their link

- Found by: a third check of operators' tools.
- Showed: "it has newer versions and sends none", with `--seal-interval` over 4 s.
- Cause: heartbeats name commits that are not sealed yet.
- Fix: the primary tells a follower that has all that is sealed to wait. Older followers know that frame too, so no new field was needed.
- Test: `tests/fleet/convergence_test.cpp`.
