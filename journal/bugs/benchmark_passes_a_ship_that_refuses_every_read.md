# The benchmark passed a ship that refused every read

- **Found by** the tester of a large fleet.
- **Showed** as exit 0 with "0 wrong", while a proxy turned each reply of a slice into `OUTSIDE`, or left its values out.
- **Cause:** the watcher took any error for a node that is stopped or loading, and the last check sent a slice no `READ` of its own keys.
- **Fix:** `OUTSIDE`, `CORRUPT` and a reply that lacks values count as wrong answers. Every node must answer a read at the end, which covers any other error.
- **Test:** `checks/benchmark_passes_a_ship_that_refuses_every_read`.
