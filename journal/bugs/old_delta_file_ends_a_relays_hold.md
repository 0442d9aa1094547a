# An old delta file ended a relay's hold

- Found by: the tester of the fixes to tokens and slices.
- Showed: A relay with both copies of its list damaged feeds nobody, and says to apply a delta file. An old file, from before the revocation and older than the relay's data, gives exit 0, changes no data, and ends the hold. The revoked token then gets a commit made after its revocation.
- Cause: `FollowerNode::take_lists` calls `trust()` before the offer is judged, for a list of any age. By reading, `Uplink::handle(Answer)` does the same for a source that is behind.
- Fix: Only the list of a file or a source that is not behind the relay ends its doubt.
- Test: `tests/faults/grants/old_delta_file_ends_a_relays_hold.py`.
