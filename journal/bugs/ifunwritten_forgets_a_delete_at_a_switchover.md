# IFUNWRITTEN forgot a delete at a switchover

- **Found by:** the tester of recorded histories.
- **How it showed:** a refilled standby, made primary, brought a deleted key back.
- **Cause:** a refill brings no deletes, and the check took no record for no delete.
- **Fix:** a tree that comes as pages marks all earlier deletes as forgotten, and the check fails closed. See [the design](../conditions-fail-closed.md).
- **Test:** `tests/faults/answers/ifunwritten_forgets_a_delete_at_a_switchover.py`.
