# Large values took a primary close to its bound

- **Found by:** the developer. `fleet/slow_crowd_with_large_values_swells_the_primary.py` peaked at 280 to 302 MB of its 320 under load, and once at 361.
- **Cause:** at the heap's peak, heaptrack found three chunks of 8 MB being packed, in 92 MB, one compressor of 42 MB, and two searches for edited values, in 46. The lanes count the chunks. Nothing counts those searches, of which two may run.
  - A patch that could not succeed first copied the whole value, and then measured itself.
  - A packed chunk was shrunk, which copies it, while its text and the compressor were still there. Its raw form stayed while it was written to the spool.
  - The best effort gave a large text 16 MiB of hashes.
- **Fix:** each of those three. Packing 8 MiB at the best effort took 68 MB, and now takes under 50. A copy of the script peaked at 312 MB before and 240 after, in one run each. The script itself then gave 261.
- **Left:** the two searches still hold two values each, outside any budget: 64 MiB at most.
- **Cost:** the `zstd` program made 1,846,099 bytes of 8 MB of this project's text with the fewer hashes, and 1,846,091 before. Texts of up to 2 MiB pack as they did.
- **Tests:** `Pack.ALargeValueTakesUnderSixTimesItsSizeAtTheBestEffort` and `Pack.APatchThatFailsTakesNoCopyOfTheValue`.
