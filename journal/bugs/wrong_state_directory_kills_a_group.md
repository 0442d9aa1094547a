# Wrong state directory kills a group

- **Found by:** a check of the group.
- **Showed:** One start of two members with a mistyped `--state-dir` left the group without a primary for good.
- **Cause:** A missing mark made a member delete its entries and replace its id at once.
- **Fix:** [A doubt changes no file](../a-members-doubt.md).
- **Test:** `tests/faults/group/wrong_state_directory_kills_a_group.py`, and `MemberFiles.ADoubtChangesNothingUntilACopyHasCome`.
