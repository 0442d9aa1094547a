# Upgraded members aborted beside one of 0.2.0

- **Found by** work on the group, ten minutes after the fleet's protocol 3 came.
- **How it showed.** In a rolling upgrade both upgraded members ended with "a fleet frame has bytes after its end".
- **Cause.** A link to an older node rewrites frames for it, and took the members' messages for frames.
- **Fix.** At first a member's link said that it carried other messages. Now members do not talk to those of an earlier release.
- **Test.** `tests/faults/group/upgrade_in_the_worst_order.py`.
