# A volume that is back from another machine has its old restore id

- **Found by:** the developer of history, by reading. It had a row in the README, and no test.
- **Showed:** A ship's volume took a new id on a spare machine. Put back on the first as it had left, and with no link, it had the first id again.
- **Cause:** That machine's memory still vouches for the witness.
- **Fix:** None. It [sees only what a restart would show](../proofs-of-limits.md#a-restore-id-can-come-again), and a restart must keep the id. No version goes back under either id.
- **Test:** `tests/faults/history/volume_back_from_another_machine_has_its_old_id.py`, which is expected to fail. A member's case has no script.
