# A member of 0.2.0 refused the resend of a conflict

- **Found by** work on the group, by reading.
- **How it showed.** It had been down at the conflict, and later led. The resend got `IDREUSED`.
- **Cause.** The primary logged the checksum that 0.2.0 can match only if such a member had answered in its term.
- **Fix.** At first it also did so while such a member was down. Now members do not talk to those of an earlier release.
- **Test.** `tests/faults/group/upgrade_in_the_worst_order.py`.
