# Power loss lifts a groups fence

- **Found by:** a check of the group.
- **Showed:** A member that had said `fenced` took a commit after a power loss.
- **Cause:** That field of the witness was synced only now and then, and a failed write left no fence at all.
- **Fix:** Every write of the witness is durable. A fence that cannot be saved holds in memory, and is tried again.
- **Test:** `tests/faults/group/power_loss_lifts_a_groups_fence.py`, `tests/faults/pair/replaced_pair_takes_doomed_commits.py`.
