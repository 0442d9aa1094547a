# A pin kept the room of a commit of long keys

- **Found by:** a check of these fixes.
- **How it showed:** a commit that fitted without the pin got `NOSPACE`.
- **Cause:** a regression. Its need was put at twice its size, so it seemed hopeless.
- **Fix:** the estimate is a lower bound: the record, and the pages of large values.
- **Test:** `tests/faults/full-disks/pin_takes_the_room_of_a_commit_of_long_keys.py`.
