# A member of 0.2.0 refused the resend of a conflict

- **Found by** the developer of the group, by reading.
- **How it showed.** It had been down at the conflict, and later led. The resend got `IDREUSED`.
- **Cause.** The primary logged the checksum that 0.2.0 can match only if such a member had answered in its term.
- **Fix.** It does so too while a member is down that it has never heard as an upgraded one.
- **Test.** `tests/faults/group/old_member_refuses_a_resent_conflict.py`.
