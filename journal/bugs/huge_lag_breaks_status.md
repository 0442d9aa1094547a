# A huge reported lag broke `tidemark status`

- **Found by:** a reader of the code.
- **How it showed:** the command exited 1. The sums that relays make of such a lag could also wrap to a small one.
- **Cause:** a reported time could be any 64-bit number.
- **Fix:** it is capped at a century where it is decoded, and the command prints any number.
- **Test:** `tests/fleet/largest_frames_test.cpp` reports the largest lag.
