# `verify` called an emptied node sound

- **Found by:** the tester of the operator's tools.
- **Showed:** After one start on an emptied directory, `verify` and `compact` exited with 0, though the witness named a version.
- **Cause:** They read the witness only for the database that the store names, and an empty store names none.
- **Fix:** For such a store they take the witness as it is.
- **Cost:** None.
- **Test:** `tests/faults/tools/verify_calls_an_emptied_node_sound.py`.
