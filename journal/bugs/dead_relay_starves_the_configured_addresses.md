# A ship dialled only its dead relay, for ever

- Found by: a run on many machines, in which 3 of 24 ships at sea never found a source.
- Showed: they lost their relay and the primary, and never tried the standbys.
- Cause: a relay from the list was due every second, and went first. On a long link dials are over a second apart, so one was always due.
- Fix: the list and the configured addresses take turns.
- Test: `ThinLink.ADeadRelayInTheListLeavesTheShipsOwnAddressesTheirTurn`.
