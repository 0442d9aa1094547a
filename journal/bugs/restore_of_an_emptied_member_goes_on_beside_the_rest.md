# The restore of an emptied member went on beside the rest

- **Found by:** the tester of the operator's tools.
- **Showed:** `restore --from --force` exited with 0 on a member whose disk was replaced, or whose `DIR/member` was damaged. The others went on acknowledging commits, which its jump abandoned, and were fenced once it started.
- **Cause:** The command asks the addresses in `DIR/member`, and took a directory without that file for no member's.
- **Fix:** The marks beside the witness show that it was one. With no address it refuses, and it asks those in `--peers` too. Keeping the addresses in the marks would spare the option, but needs a new format.
  The tester of this fix found that a damaged `DIR/member` with a new state directory still passed, so that file counts too.
  A machine that has lost its state directory too is a new one, and cannot know of the group.
- **Cost:** That restore needs `--peers`.
- **Test:** `tests/faults/tools/restore_of_an_emptied_member_goes_on_beside_the_rest.py`, and `restore_of_a_damaged_member_with_a_new_state_directory.py` beside it.
