# A relay was taken for its own clone

- Found by: a check of the operator's tools, and by a test of a flapping link.
- Showed: two restarts of the primary within 10 s made relays take new ids, and `promote` was then refused.
- Cause: the first fix for [clones of a relay](clone_of_a_relay_is_never_fed_by_it.md) judged by whether the caller had a source. No release had it.
- Fix: the relay with that id is asked whether the caller's run is its own.
- Test: `tests/faults/fleet/relay_is_taken_for_its_own_clone.py`, and `tests/fleet/clones_test.cpp`.
