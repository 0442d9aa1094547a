# A member of 0.2.0 confirms a reused ID

- **Found by** the developer of the group, and shown by a script of the tester of the core.
- **How it showed.** After a copy from an upgraded primary it leads, and answers 20 of 20 commits that reuse an ID with the first one's version.
- **Cause.** The copy's IDs match any operations there.
- **Fix.** None. That program knows two kinds of slot: one that matches a CRC, and one that matches anything. The primary has a hash, and the operations are gone, so it cannot make the CRC.
  Sending the hash was the first attempt, and [refused 20 of 20 true resends](upgrade_turns_a_resend_into_idreused.md), which makes a correct client commit twice. This way takes a client that reuses IDs, and ends with the upgrade.
- **Test.** `tests/faults/group/old_member_confirms_a_reused_id.py`, which is expected to fail.
