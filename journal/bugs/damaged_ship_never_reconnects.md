# A damaged ship never finished its greeting

- **Found by** the tester of "whole followers and relays".
- **How it showed:** With 1,328 damaged ranges and 64 kbit/s up, each call timed out.
- **Cause:** A hello of any size had the same time, and buffers hide its progress from the sender.
- **Fix:** The source sends signs of life while a frame arrives, and both ends judge silence by bytes.
- **Test:** `tests/faults/links/damaged_ship_never_reconnects.py`.
