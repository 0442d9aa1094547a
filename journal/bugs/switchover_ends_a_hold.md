# A switchover ended the hold for a damaged list

- Found by: the tester of the fixes to tokens and slices.
- Showed: A single primary with a damaged list founds a pair, and is held. After a switchover, with no `token confirm`, the new primary feeds the revoked token new commits.
- Cause: `in_doubt` is not in the group's log, as a restore's `.unconfirmed.N` is, so the standby never has it.
- Fix: A member that leads while in doubt puts a hold in the group's log.
- Test: `tests/faults/grants/switchover_ends_a_hold.py`.
