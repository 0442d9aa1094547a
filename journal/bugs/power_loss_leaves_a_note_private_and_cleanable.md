# A power loss left a note private, and with the present date

- **Found by:** the tester of the notes.
- **Showed:** After a power loss just after a restore, another user could not read a note, and a cleaner would have taken it.
- **Cause:** Its mode and its far date were set after its last sync.
- **Fix:** An `fsync` follows them, before the node goes on.
- **Cost:** One more sync for each note.
- **Test:** `tests/faults/history/power_loss_leaves_a_note_private_and_cleanable.py`.
