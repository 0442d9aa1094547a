# A readiness probe blocked a node on a hung mount

- **Found by:** a check of disks.
- **How it showed:** after 8 probes, `/healthz` and cached reads hung too.
- **Cause:** every status listed `DIR/abandoned`, on a network thread.
- **Fix:** upkeep and the writer of that file look for it, and status gives what they found.
- **Test:** `tests/faults/hung-disks/readiness_probe_blocks_a_node_on_a_hung_mount.py`.
