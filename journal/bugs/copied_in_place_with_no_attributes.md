# A copy in place goes unnoticed where there are no extended attributes

- **Found by:** reading. It was a stated limit of the tally.
- **Showed:** A primary was killed, and a copy from just before its last commit was written over its files. It served without that commit.
- **Cause:** The machine's memory knew the last write, but was asked only if the canary looked touched. One with a time of birth never does.
- **Fix:** A witness is a copy if the memory has a later write under the same canary. The memory is written after the sync, so a crash cannot leave it ahead.
- **The rest:** The same after a reboot, and with a tool that puts old attributes back, was [fixed later](copied_in_place_with_its_attributes.md).
- **Test:** `tests/faults/history/copied_in_place_with_no_attributes.py`.
