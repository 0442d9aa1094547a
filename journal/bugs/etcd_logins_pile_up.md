# Logins to etcd piled up

- Showed: on two cores no login finished in time.
- Cause: each retry, ten a second, began another.
- Fix: one login serves all calls, and is finished even if nobody waits.
- Test: `tests/faults/surroundings/etcd_logins_pile_up.py`.
