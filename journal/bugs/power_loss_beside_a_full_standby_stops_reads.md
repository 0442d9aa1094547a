# Power loss beside a full standby stops reads

- **Found by** the tester of the safety of groups.
- **How it showed.** After a power loss beside a full standby, the member with room answered `LOADING`.
- **Cause.** Its store was behind its witness, and a primary applied nothing before its term opened.
- **Fix.** What the witness says was shown is committed, so the primary applies its entries up to there.
- **Tests.** `tests/faults/members/power_loss_beside_a_full_standby_stops_reads.py`.
