# A member took over with fewer IDs than another had

- **Found by** the group's simulator, for a restart on a full disk, and by reading, for a caretaker.
- **How it showed.** With the primary down and a damaged `ids.*` on both standbys, resends without `SINCE` ran again.
- **Cause.** Nothing compared one member's IDs with another's.
- **Fix.** [Members fill up each other's IDs](../members-fill-up-their-ids.md), and a primary that lacks some runs no commit that may be a resend until then.
- **Test.** `tests/faults/group/caretaker_runs_a_resend_again.py`, and the simulator's `GroupIds` tests.
