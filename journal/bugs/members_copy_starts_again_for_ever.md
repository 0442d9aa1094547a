# Member's copy starts again for ever

- **Found by:** a check of the group.
- **Showed:** A joiner received 425 MB of a 100 MB database in 90 s and had nothing.
- **Cause:** Each copy that the pin budget ended was discarded.
- **Fix:** The next one builds on what is staged, as a follower's does. That alone failed on a busy machine, since 1 MiB a round trip was slower than the commits, so a piece now grows to 8 MiB. The run ends after 11 s and 130 MB.
- **Test:** `tests/faults/group/members_copy_starts_again_for_ever.py`.
