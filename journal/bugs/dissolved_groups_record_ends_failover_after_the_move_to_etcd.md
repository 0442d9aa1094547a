# A dissolved group's record ended failover after the move to etcd

- Found by: the tester of the safety of groups.
- Showed: All members counted, but none could take over, and the advice was to empty the directory.
- Cause: `dissolve` works without etcd, and so leaves the record. A later group cannot tell that from a live group's.
- Fix: `group wait` does not pass while etcd cannot be used, and status names the key to delete. `dissolve` reminds of it.
- Test: `tests/faults/members/dissolved_groups_record_ends_failover_after_the_move_to_etcd.py`.
