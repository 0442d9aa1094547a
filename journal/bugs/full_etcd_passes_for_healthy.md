# An etcd over its quota passed for healthy

- Showed: status was clean, and no takeover was possible.
- Cause: members only read from it.
- Fix: they also send a write that changes nothing.
- Test: `tests/faults/surroundings/full_etcd_passes_for_healthy.py`.
