# A delete that was never made failed conditions

- **Found by:** the tester of pairs and groups.
- **How it showed:** WATCH aborted every time, with no other client.
- **Cause:** a rehearsal noted its delete in the store's own list.
- **Fix:** a change notes its deletes apart, and they are kept only if it is made.
- **Test:** `tests/faults/answers/delete_that_was_never_made_fails_conditions.py`.
