# An upgraded witness wrote twice as much

- **Found by:** the tester of upgrades and monitoring.
- **Showed:** A commit wrote 24.9 kB, and 12.7 on a new node.
- **Cause:** 0.3.0's attribute was removed under a name that it never had, so it stayed.
- **Fix:** Attributes are removed by the names that were listed. A commit now writes 12.5 kB.
- **Test:** `tests/faults/history/upgraded_witness_writes_twice_as_much.py`.
