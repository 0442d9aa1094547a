# A disk that could not be measured aborted the primary

- **Found by:** the simulator, cluster seed 4301210.
- **Showed:** The process aborted when its disk stopped while a commit waited for room. It should stop writes and go on with reads.
- **Cause:** A regression. The question whether a commit could ever fit asks the disk for its free space, and nothing caught that call's error.
- **Fix:** The answer is then no, so no pin ends, and the next write reports the failure. A group's primary had the same call.
- **Test:** `RoomWait.EndsNoPinAndNoProcessOverADiskThatCannotBeMeasured`.
