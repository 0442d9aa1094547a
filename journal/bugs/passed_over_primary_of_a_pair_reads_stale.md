# Passed over primary of a pair reads stale

**Found by** the tester of the known bugs.

**How it showed.** After a takeover, a pair's cut-off primary answered `GET` with a value that had been replaced 10 s before.

**Cause.** A pair's primary took no lease, so that it could serve without its standby, and it kept its role.

**Fix.** Past its lease each RESP read waits for the standby's answer. After 3.75 s of silence the primary closes its clients, and reports the role and lag of a standby. It still feeds followers.

**Test.** `tests/faults/seats/passed_over_primary_of_a_pair_reads_stale.py`.
