# Full primary steps down while etcd is down

- **Found by:** a check of the group.
- **Showed:** A second of full disk with etcd down stopped the group until etcd was back. A stall did the same.
- **Cause:** The primary stepped down without knowing that anyone could claim a term.
- **Fix:** It steps down only once a standby has just reached etcd.
- **Test:** `tests/faults/group/full_primary_steps_down_while_etcd_is_down.py`, and `Quorum.AFullPrimaryStaysUnlessAnotherCouldTakeOver`.
