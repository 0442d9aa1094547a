# A returning member brought back a definition that had timed out

- Found by: the tester of slices and ships.
- Showed: A pair's widening `slice set` gets TIMEOUT. After a takeover the operator sets the narrow ranges, and gets OK. When the old member returns, the unconfirmed wide definition wins, and the ship is sent that range.
- Cause: `fleet/source/root_grants.cpp`: unchanged ranges make a new definition after a jump, but not after a new term.
- Fix: A definition rides in an entry of the group's log, and takes effect only when that is committed. `slice set` also makes a new definition even for the same ranges.
- Test: `tests/faults/grants/timed_out_definition_undoes_a_confirmed_one.py`.
