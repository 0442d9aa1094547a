# An orderly close was counted as a reset

- **Found by** the developer of links, tracing a failure of `test_limits.py` under load.
- **How it showed:** a ship's count for the month grew by 212 kB over a clean restart. That was seen once, so this cause is inferred for it.
- **Cause:** a socket that is closed just after data is charged a receive window, for what a reset loses. A socket whose two ends have both said goodbye is in the same state.
- **Fix:** a socket whose FIN was acknowledged is not charged.
- **Test:** `tests/net/packet_counter_test.cpp`.
