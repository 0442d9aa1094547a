# A burst with ships behind killed a relay

- **Found by:** the tester of large runs. It is the known issue that `bench crowd` showed once, at 12 GB.
- **Showed:** A relay with a cache of 256 MiB and the 128 that the manual adds fed four ships. They went silent in a burst of overwrites, and the kernel killed it as the first came back. Without the cap, a second run peaked at 114 MiB beside the cache.
- **Cause:** What it keeps for its followers came on top of its cache, and shared a follower's allowance with all else.
- **Fix, in part:** A relay takes that from its cache. One with a small cache is still killed, which is the known issue `relay-memory`. See [a-relays-memory.md](../a-relays-memory.md).
- **Test:** `tests/e2e/test_relay_memory.py` for the rule, and `tests/faults/large/a_burst_with_ships_behind.py` for the outcome.
