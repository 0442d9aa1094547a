# Upgraded members aborted beside one of 0.2.0

- **Found by** the developer of the group, ten minutes after the fleet's protocol 3 came.
- **How it showed.** In a rolling upgrade both upgraded members ended with "a fleet frame has bytes after its end".
- **Cause.** A link to an older node rewrites frames for it, and took the members' messages for frames.
- **Fix.** A member's link says that it carries other messages.
- **Test.** `tests/faults/group/old_member_refuses_a_resent_conflict.py` and `upgraded_member_confirms_a_reused_id.py`.
