# A restore hid that a machine had been put back

- Found by: a check of the changes to promotions.
- Showed: exit 0, and confirmed commits were abandoned. 0.2.0 did the same.
- Cause: the restore ended the doubt for promotions as well as for reads.
- Fix: the witness keeps it for promotions until the follower has been current.
- Test: `tests/faults/pair/restore_hides_that_a_machine_was_put_back.py`.
