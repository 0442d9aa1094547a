# Old etcd after refounding

- **Found by:** a check of the group.
- **Showed:** After etcd came back from before a second founding, no standby could take over.
- **Cause:** The record named the first group, and nothing told which was the later.
- **Fix:** The record has the last jump of the group's history. The group with the later one has the name.
- **Test:** `tests/faults/group/old_etcd_after_refounding.py`.
