# Standbys that were cut apart passed for healthy

- Showed: status was clean, and no takeover was possible.
- Cause: standbys first dialled each other in a takeover.
- Fix: they try a handshake every 2 s, and status, a metric and an alert tell of a failure.
- Test: `tests/faults/surroundings/standbys_cut_apart_pass_for_healthy.py`.
