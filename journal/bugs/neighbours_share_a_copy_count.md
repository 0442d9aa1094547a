# One node's copy fenced its neighbour

- **Found by:** a check of the core.
- **Showed:** Containers with one data path and state directories side by side. After one went on from a copy, the other was fenced at a plain restart.
- **Cause:** A regression. The count of copies beside the state directory was named after the data path alone.
- **Fix:** It is named after the witness's whole path.
- **Test:** `tests/faults/old-disks/neighbours_share_a_copy_count.py`.
