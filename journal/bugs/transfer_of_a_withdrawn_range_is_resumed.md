# A transfer of a withdrawn range went on

- Found by: the tester of slices and ships.
- Showed: Plain use. A range is added by mistake and withdrawn while the ship's link is down. On a new connection the ship is sent the other 10.5 MB of it, and serves it until the next transfer. Its own commits wait meanwhile. A link that stays up does the same.
- Cause: `fleet/source/feed.cpp` checked the definition only when a new body began.
- Fix: Every route now asks one gate, `fleet/source/token_gate`, before it begins and before each piece. A transfer whose keys are all still in the slice goes on.
- Test: `tests/faults/grants/transfer_of_a_withdrawn_range_is_resumed.py`.
