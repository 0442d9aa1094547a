# Listed relays were tried 20 s apart

- Found by: a second check of followers and relays, by reading.
- Showed: below a cut-off relay, a follower tried one listed relay in each look around. With 700 relays, the one with a newer version could be four hours away.
- Cause: looks grow rarer, and each took one address. Only the last address was remembered as listed, so a handshake of over a second passed for one with a configured address.
- Fix: a look takes one address for each second since the last, and all are remembered.
- Test: `tests/fleet/convergence_test.cpp`.
