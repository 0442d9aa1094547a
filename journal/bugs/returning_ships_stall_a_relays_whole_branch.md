# Returning ships stalled a relay's whole branch

Found by the tester of failures at scale. A depot stood still for over 20 s when 24 ships returned to its relay.

**Cause.** Their surveys filled both of the relay's workers, which also unpack its own bodies.

**Fix.** One short part of one survey is in the workers' queue at a time. See [surveys](../surveys.md).

**Test.** `tests/faults/transfers/returning_ships_stall_a_relays_whole_branch.py`.
