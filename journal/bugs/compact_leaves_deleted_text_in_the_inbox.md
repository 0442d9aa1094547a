# `compact` left deleted text in the inbox

- **Found by:** the tester of the operator's tools.
- **Showed:** A deleted value was readable in `DIR/inbox`.
- **Cause:** It removed every other file of a transfer.
- **Fix:** It removes that too.
- **Test:** `tests/faults/tools/compact_leaves_deleted_text_in_the_inbox.py`.
