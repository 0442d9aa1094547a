# A member of 0.2.0 confirms a reused ID

- **Found by** work on the group, and shown by a script of a check of the core.
- **How it showed.** After a copy from an upgraded primary it leads, and answers 20 of 20 commits that reuse an ID with the first one's version.
- **Cause.** The copy's IDs match any operations there.
- **Fix.** Members no longer talk to those of an earlier release. That program could match only a CRC or anything, and sending it the hash [refused 20 of 20 true resends](upgrade_turns_a_resend_into_idreused.md).
- **Test.** `tests/faults/group/upgrade_in_the_worst_order.py`.
