# Connections used up the descriptors

- **Found by:** a check of limits.
- **How it showed:** with 128 descriptors, strangers left the primary `failed` until a restart.
- **Cause:** the caps left out the node's own descriptors, an accept could take the one that the reserve gave up, and
  EMFILE passed for a failed disk.
- **Fix:** a socket that gets one of the highest descriptors is closed at once, whether accepted or dialled. The cap
  on clients counts the node's own. EMFILE is a lack of room, which passes.
- **Test:** `tests/faults/limits/connections_use_up_descriptors_and_stop_writes_for_good.py`.
  `tests/e2e/test_surroundings.py`.
