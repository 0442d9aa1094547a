# Member is sent the entries that its copy has

- **Found by** the tester of assumptions about libraries.
- **How it showed.** After a delta of 4 MB a member was sent 70 MB of entries that it no longer needed.
- **Cause.** A standby accepted entries from before its base, and so the primary never skipped them.
- **Fix.** It answers them with its base as the place to go on from.
- **Tests.** `tests/faults/members/member_is_sent_the_entries_that_its_copy_has.py`.
