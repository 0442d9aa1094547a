# A slow clock passes a version that a restore gave up

- **Found by:** a check of promotion, by reading.
- **Showed:** In a unit test. A follower was restored to before a jump that it had shown, and promoted with its clock an hour behind. The new jump lay below the earlier one.
- **Cause:** The check of the clock left out two versions that the witness knows: the one given up, and a jump that was only heard of.
- **Fix:** It counts both.
- **Test:** `Restore.AJumpIsRefusedIfTheClockIsBehindAVersionThatARestoreGaveUp`.
