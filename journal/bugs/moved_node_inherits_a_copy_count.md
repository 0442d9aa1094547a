# A moved node inherits its new path's count of copies

- **Found by:** a check of the shared IDs.
- **Showed:** It was fenced at its second start there, as a copy.
- **Cause:** The move read the new path's count, and then replaced it with the old path's.
- **Fix:** It keeps the higher.
- **Test:** `tests/faults/old-disks/moved_node_inherits_a_copy_count.py`.
