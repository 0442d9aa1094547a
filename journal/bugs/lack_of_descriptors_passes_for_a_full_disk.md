# A lack of descriptors passes for a full disk

- **Showed:** Status told the operator to free 20 MiB, and a pin was ended for room.
- **Cause:** Both failures can be retried, so they share a code, and nothing else told them apart.
- **Fix:** The disk layer notes the shortage, and status, the log and the policy for room ask it.
- **Test:** `tests/faults/surroundings/lack_of_descriptors_passes_for_a_full_disk.py`.
