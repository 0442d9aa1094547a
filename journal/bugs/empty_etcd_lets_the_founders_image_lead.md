# Empty etcd lets the founders image lead

**Found by** the tester of pairs and groups.

**How it showed.** The founder of a group with etcd returned from a snapshot of its time alone, and etcd returned empty. It led without 200 commits.

**Cause.** A config with one seat is a full house by itself, so any image of it leads. Only etcd's record stopped it.

**Fix.** With etcd too, a group is founded with two seats at least: with all of `--members`, or without a list with the first that calls.

**Test.** `tests/faults/seats/empty_etcd_lets_the_founders_image_lead.py`. `Seats.AnImageFromAnyMomentOfTheFoundingLeadsNobody` covers the kind.
