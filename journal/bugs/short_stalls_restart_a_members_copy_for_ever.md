# Short stalls restart a member's copy for ever

- **Found by** the tester of groups.
- **How it showed.** With a stall of 1 s every 10 s, a copy of 15 s never ended.
- **Cause.** 750 ms of silence ended a refill, and every end discarded the staged pages. So did a restart, or a new primary.
- **Fix.** A refill that is needed outlasts a silence. Its `StagedBody` is saved after each piece, and the next refill goes on from it. See [the decision](../a-members-copy.md).
- **Tests.** `tests/faults/members/short_stalls_restart_a_members_copy_for_ever.py`, `members/copy_between_releases.py`, and `Copy.GoesOn*`.
