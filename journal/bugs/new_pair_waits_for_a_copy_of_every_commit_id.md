# New pair waits for a copy of every commit ID

- **Found by** the tester of groups.
- **How it showed.** A new pair took no commits for over 70 s, while a standby with all the data was sent 1,000,000 IDs.
- **Cause.** The member's log moved to the refill's version only after the last ID.
- **Fix.** It moves once the pages are in the store. The member syncs entries while the IDs come, and applies them afterwards. A seat that nothing waits for is still confirmed only with the IDs.
- **Tests.** `tests/faults/members/new_pair_waits_for_a_copy_of_every_commit_id.py`.
