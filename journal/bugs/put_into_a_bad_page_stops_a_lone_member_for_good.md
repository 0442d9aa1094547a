# Put into a bad page stops a lone member for good

- **Found by** the tester of groups.
- **How it showed.** A pair's survivor had a damaged page with no copy. One `SET` into it stopped all commits for good, and `give-up` was refused.
- **Cause.** A rehearsal left out blind puts, so the entry was committed and could never be applied. Giving up a page is a commit too.
- **Fix.** A rehearsal reads the leaf of every put, and makes every edit on a primary that is alone or knows of damage. A stranger's word that it lacks a page counts for the seat that it replaces. See [the decision](../rehearsals-meet-damage.md).
- **Tests.** `tests/faults/members/put_into_a_bad_page_stops_a_lone_member_for_good.py`, and `Quorum.ASurvivorRefusesOnlyThePutsIntoADamagedPage`.
