# A standby's IDs did not give way to a commit

- **Found by:** the tester of the store's fixes.
- **Showed:** a pair refused a put of 2 MiB for good, beside 8 MB of IDs on its standby. [Letting IDs use the margin](../ids-on-a-tight-disk.md) caused it.
- **Cause:** IDs are in no member's offer of room, so the primary took the commit for hopeless, and told the standby only to clean, without a size.
- **Fix:** a standby whose offer falls short is told the size, and its IDs make way if that suffices.
- **Test:** `tests/faults/recovery/standbys_ids_do_not_give_way_to_a_commit.py`.
