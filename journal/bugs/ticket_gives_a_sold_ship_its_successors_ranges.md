# A ticket gave a sold ship its successor's ranges

- Found by: the tester of the fixes to tokens and slices. It came from an earlier fix.
- Showed: A slice is removed and its name reused with other ranges. A promotion misses both, and the operator confirms without repeating them. The new ship, of 0.4.0, sends a ticket. The primary then gives the sold ship's id the new ship's ranges, and feeds it those. The limits allow it only its old ranges.
- Cause: `SliceNames::overruled` aligns all ids of a name with the latest, even one that was learnt from a ship and not set here. A ticket of 0.4.0 (by reading, also one with over 256 KiB of revocations) brings the definition without the removal.
- Fix: A definition that only a ship has shown overrules no other id of its name.
- Test: `tests/faults/grants/ticket_gives_a_sold_ship_its_successors_ranges.py`.
