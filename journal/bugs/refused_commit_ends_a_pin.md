# A commit that could not fit anyway ended a pin

- **Found by:** a check of the core.
- **How it showed:** a commit of 45 MB got `NOSPACE` with 36 MiB free, and a pin that kept 3 MiB got `EXPIRED`.
- **Cause:** any commit that waited for room ended the holders.
- **Fix:** they end only if the room, what they keep and the waste together could take the commit.
- **Test:** `tests/faults/full-disks/refused_commit_ends_a_pin.py`, and `tests/faults/group/refused_commit_ends_a_groups_pin.py`.
