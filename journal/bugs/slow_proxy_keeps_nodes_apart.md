# A slow proxy kept nodes apart

- Showed: with tunnels of 3 s a group never formed.
- Cause: a member dropped a dial after 1.5 s, and every handshake had a fixed 10 s.
- Fix: attempts outlive their callers, and their limit grows.
- Test: `tests/faults/surroundings/slow_proxy_keeps_nodes_apart.py`.
