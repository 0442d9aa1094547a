# Puts wait for their refusal behind scattered deletes

- Found by: the tester of the fixes about room. It is older than those.
- Showed: a primary's own data has filled its disk, and syncs take 10 ms. With 60 deletes of 100 scattered keys among 200 commits, the last put got `NOSPACE` after 25 s.
- Cause, by reading: each delete has a wait of its own, and the puts behind it are not answered meanwhile.
- Fix: while a delete waits, other clients' puts that have waited 5 s go ahead of it, and are tried once. Each client's own commits stay in order.
- Not fixed: a pair or a group [still makes puts wait](../breaking-the-last-fixes.md#found).
- Not taken: the same 5 s for all deletes together. That would refuse the commits that free the disk.
- Test: `tests/faults/full-disks/puts_wait_behind_scattered_deletes.py`.
