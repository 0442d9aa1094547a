# Another program took a restore's room

- **Found by:** a check of the operator's tools, as what was left of [a backup that is too large](restore_erases_data_for_a_backup_too_large.md).
- **Showed:** `restore --from` exited with 4, with the old data gone, when something else filled the disk while it ran.
- **Cause:** it measured the room, and then took it only as it wrote, which can take hours.
- **Fix:** it allocates the whole data file as soon as the old one is gone, and holds a little more for the header. What it has not used goes back at the end.
  A file of ballast would not do, since each piece that it gave up could be taken before the store wrote to it.
- **Left:** the moment between the erasure and the allocation, and the like between two deltas of an archive. Building the new store beside the old would close that where both fit. It was not built: a kill would leave a copy of the data behind, and moving the files into place needs a crash argument of its own.
- **Test:** `tests/faults/tools/another_program_takes_a_restores_room.py`.

The same report's other two parts no longer hold: see [compact](compact_calls_a_sound_member_damaged.md) and [takeover](takeover_says_ok_beside_a_full_standby.md).
