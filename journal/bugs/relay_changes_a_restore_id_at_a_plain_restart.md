# A relay changed a restore id at a plain restart of the primary

- **Found by:** the tester of the fixes to history, as a gap in [the tags](../anchors-and-tags.md).
- **Showed:** A relay gave a ship's reports a wrong epoch and a higher restore id. After a restart of the primary the ship took a new id.
- **Cause:** The primary made no note of such progress, but its list kept it. At each start it inherits untagged notes from the list.
- **Fix:** The list takes only progress that was noted.
- **Test:** `tests/faults/history/relay_changes_a_restore_id_at_a_plain_restart.py`.
