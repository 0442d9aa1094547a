# SIGTERM paused a group for longer than a kill

- Showed: seconds without commits, with 5,000 connections on busy cores.
- Cause: the primary closed them all before it handed over.
- Fix: it hands over first.
- Test: `tests/faults/surroundings/stopping_primary_shuts_clients_out_first.py`.
