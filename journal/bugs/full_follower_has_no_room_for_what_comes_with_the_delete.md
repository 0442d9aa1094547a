# A full follower has no room for what comes with the delete (a limit)

- **Found by:** a check of operations.
- **How it showed:** a follower applied a load until it was full. 12 MB of other data were put, and then the load was deleted. It stays `no_space`, and says how much to free.
- **Cause:** it keeps the version that it has until the next is whole, and every version with the delete also has the 12 MB.
- **Fix:** none exists while a full follower must go on serving. Say that it shows version A, which fills its disk but for *f* bytes, and that every later version has *n* > *f* bytes that A lacks. Both are random bytes, so nothing compresses.
  Until it has all *n* it can show no later version, so it must show A. Any key of A may be read, and its source may be out of reach, so it must hold all of A. Just before it moves on it thus holds A and nearly all *n*, which do not fit. Memory is no way out, since a crash must leave it a whole version.
  The one alternative is to erase A and take a snapshot. That gives up [a promise](../../docs/operations.md#a-full-disk) for as long as the link takes, which at sea may be weeks, and destroys what may be the only copy once the primary is lost. An operator who prefers it empties the directory.
- **Test:** `tests/faults/full-disks/full_follower_has_no_room_for_what_comes_with_the_delete.py`, which checks what docs/guarantees.md still promises within this limit.
