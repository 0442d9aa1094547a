# Restarted pair beside a full disk needs force

- **Found by** the tester of known bugs.
- **How it showed.** Both of a pair restarted while the standby was full and lacked 4 MB. `takeover` exited with 6.
- **Cause.** Only a confirmed run went on alone, and a confirmation needs the other to sync every entry.
- **Fix.** On the operator's order, the elected primary goes on alone while the other answers it that it is full. I first asked for that one's vote again, but its vote queues behind the entry that does not fit. A full house's votes show that it has every commit. `quorum.pml` now lets any elected run of a pair go on alone, which allows more than the code.
- **Tests.** `tests/faults/members/restarted_pair_beside_a_full_disk_needs_force.py`, and `QuorumRules.AnElectedRunOfAPairMayLeaveAFullPartner`.
