# A pin took the room of a group's commit

- **Found by** a check of the core.
- **How it showed.** With 70 MB free and a pin that kept 36 MB, a commit of 26 MB got `NOSPACE` until the pin ended.
- **Cause.** Only a single primary ended pins for a commit that waits.
- **Fix.** So does a group's primary if its own disk is the short one. Otherwise it tells the standby whose room holds the commit up.
- **Test.** `tests/faults/group/pin_takes_a_groups_room.py`.
