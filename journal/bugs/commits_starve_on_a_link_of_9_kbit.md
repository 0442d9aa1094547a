# Commits starve on a link of 9.6 kbit/s

**Found by** the developer who moved the scripts of `--sync-followers` to a pair.

**How it showed.** On a members' link of 1,200 bytes a second that is reset every 7 s, 1,000 commits with IDs took 77 s. Release 0.3.0 confirmed them in 40, without their IDs.

**Cause.** Each commit took 19 bytes where 12 are needed, each part carried a heartbeat, and the answer to a resend needed a quorum.

**Fix.** [A pair on a thin link](../a-pair-on-a-thin-link.md#what-made-it-pass) has the steps.

**Test.** `tests/faults/pair/commits_starve_on_a_link_of_9_kbit.py`, and `CopyOfIds.ThoseInParcels…` in the simulator.
