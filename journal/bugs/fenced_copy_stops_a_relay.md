# A fenced copy's hold stopped a relay

- Found by: the tester of the fixes to tokens and slices. It came from an earlier fix.
- Showed: An old copy is vouched for, and a relay with later commits fences it before `token confirm`. The relay takes that primary's hold, and stops feeding its own ships. By reading, the fenced primary cannot confirm, so this lasts until it is restored again.
- Cause: The hold is named by the copy's version + 1, which the real history skipped at a start. So `hold_on` binds the relay, and `hold <= label.version` in `TokenGate::hold` is true, although it has nothing of that primary's.
- Fix: Holds bind only primaries again. A backup itself says that its node fed nobody.
- Test: `tests/faults/grants/fenced_copy_stops_a_relay.py`.
