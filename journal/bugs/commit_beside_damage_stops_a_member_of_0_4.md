# A commit beside damage stops a member of 0.4.0

- **Found by** a tester of the fixes, before any release.
- **How it showed.** In a half-upgraded pair, a page of the new primary rotted and took puts beside it. The primary was lost, and the old standby could not take over.
- **Cause.** My fix of [rehearsals](../rehearsals-meet-damage.md) logged `kKeepApart`, which 0.4.0 cannot apply. I had counted on a refill, which needs the primary.
- **Fix.** Only a full rehearsal keeps pages apart, and one is made only when the primary is alone, or every present member has this release. Otherwise the put is refused, or waits for the page.
- **Test.** `tests/faults/members/commit_beside_damage_stops_a_member_of_0_4.py`.
