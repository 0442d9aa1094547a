# Primary's rotted IDs stop every copy

- **Found by:** a check of the group.
- **Showed:** After rot in the running primary's `ids.*`, no member could ever join.
- **Cause:** A copy reads the IDs from the disk, and nothing wrote them again.
- **Fix:** The failed read makes the next checkpoint save the whole window from memory.
- **Test:** `tests/faults/group/primarys_rotted_ids_stop_every_copy.py`, and `Quorum.APrimaryWritesItsRottedIdsAgainForACopy`.
