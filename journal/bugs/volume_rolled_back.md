# A volume that is rolled back goes unnoticed

- **Found by:** the list of known bugs.
- **Showed:** A cut-off follower went from version 3 back to 2 under one restore id.
- **Cause:** The snapshot brings back the witness, its seal and all their times.
- **Fix:** None is possible. The script and its control, a power loss at the moment of the snapshot, can leave the same blocks, and a node with no link must serve after a power loss. The same holds if the directory above both of a node's is swapped.
- **Test:** `tests/faults/old-disks/volume_rolled_back.py`, which checks what docs/guarantees.md still promises within this limit.
