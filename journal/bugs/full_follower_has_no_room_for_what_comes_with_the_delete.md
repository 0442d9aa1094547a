# A full follower has no room for what comes with the delete (a limit)

- **Found by:** a check of operations.
- **How it showed:** a follower applied a load until it was full. 12 MB of other data were put, and then the load was deleted. It stays `no_space`, and says how much to free.
- **Cause:** it keeps the version that it has until the next is whole, and every version with the delete also has the 12 MB.
- **Fix:** none, and none was built. It would have to erase a version that it serves, and may alone have confirmed, before it has another.
- **Test:** `tests/faults/full-disks/full_follower_has_no_room_for_what_comes_with_the_delete.py`, which checks what docs/guarantees.md still promises within this limit.
