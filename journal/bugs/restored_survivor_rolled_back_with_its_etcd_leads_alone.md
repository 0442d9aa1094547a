# Restored survivor rolled back with its etcd leads alone

**Found by** the tester of assumptions about libraries.

**How it showed.** A restored survivor founded a group of one, which grew. Its machine went back to that time together with its etcd, and it booked a slot again.

**Cause.** A config with one seat is a full house by itself, so any image of it leads.

**Fix.** With etcd too, a group is founded with two seats at least: with all of `--members`, or without a list with the first that calls.

**Test.** `tests/faults/seats/restored_survivor_rolled_back_with_its_etcd_leads_alone.py`.
