# Founders image leads after the move from etcd

**Found by** the tester of the safety of groups.

**How it showed.** A group had stopped using etcd. Its founder was rolled back to its time alone, and acknowledged a conflicting commit.

**Cause.** A config with one seat is a full house by itself, so any image of it leads.

**Fix.** With etcd too, a group is founded with two seats at least: with all of `--members`, or without a list with the first that calls.

**Test.** `tests/faults/seats/founders_image_leads_after_the_move_from_etcd.py`.
