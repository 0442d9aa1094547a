# A second restore held confirmed tokens again for a wider slice

- Found by: the tester of the core. It came from an earlier fix.
- Showed: After a restore or promotion within 21 days of another, a ship's wider definition put confirmed tokens on hold, and cut off the fleet.
- Cause: To tell whether its own definition was from before the jump, the primary compared a number that includes the time with the jump alone.
- Fix: It adds the jump's own time. No definition is dated before the last jump, so a slow clock cannot make a later one pass for earlier.
- Test: `tests/faults/grants/second_restore_holds_tokens_again_for_a_wider_slice.py`.
