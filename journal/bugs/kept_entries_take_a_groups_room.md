# Applied entries keep the room of a group's large commit

- **Found by:** chance, when `group/pin_takes_a_groups_room` failed once in about 35 runs of it and of copies that print more.
- **Showed:** A commit of 26 MiB ended a pin, and got NOSPACE for 15 s while the member's `entries.*` files kept 42 MiB. It happens with 54 MiB free or less.
  That other script leaves 57 to 71 MiB as a rule, by how those files happen to be cut, so it can fail for this reason.
- **Cause:** Applied entries may have a quarter of the room, and more until a whole file can go, whatever a waiting commit needs.
- **Tried:** `GroupMember` kept only the least of them while a commit was stalled on its own disk. The commit was taken with 54 MiB free (one run), but with 52 MiB only in 1 of 2 runs.
  Not kept: it is not enough, and it can force a lagging standby into a copy.
- **Fix:** [The policy](../room-policy.md) drops applied entries first, but for those that a standby lacks. The try above fell short because `Log::trim` removes files one call late, and never the last.
- **Test:** `tests/faults/group/kept_entries_take_a_groups_room.py`.
