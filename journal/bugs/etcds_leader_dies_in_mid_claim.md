# A claim that went to etcd's dying leader waited 7 s

- Showed: a takeover of 9.5 s, where 0.3.0 took 3.2.
- Cause: no server was asked twice, and each held the lost write.
- Fix: a write that waits is sent again when etcd's term changes.
- Test: `tests/faults/surroundings/etcds_leader_dies_in_mid_claim.py`.
