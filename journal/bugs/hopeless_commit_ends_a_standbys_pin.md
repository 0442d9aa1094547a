# A commit that could not fit ended a standby's pin

- **Found by:** a check of the store's fixes.
- **How it showed:** both standbys had 40 MB free and pins that kept 2 MiB. A commit of 45 MB got `NOSPACE`, and ended pins all the same.
- **Cause:** the primary judged by its own disk alone whether the commit could fit, and told the standby only that one waited.
- **Fix:** `Append` carries the least room that the commit needs, in place of that flag, which no release has. The standby ends pins only if its room and all that it could reclaim come to that much.
- **Test:** `tests/faults/full-disks/hopeless_commit_ends_a_standbys_pin.py`. `group/pin_takes_a_groups_room` shows that pins still give way.
