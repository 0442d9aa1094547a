# `promote` took it for granted that a relay had told its ships

- Found by: a check of the core.
- Showed: exit 0, and the old primary then acknowledged a commit through that ship.
- Cause: only dialled nodes and direct callers were awaited.
- Fix: with `--sync-followers` it asks the relays again after the limit on silence. A ship that a told relay still hears has got the jump, whatever its release. That adds about 3 s to such a promotion.
- Test: `tests/faults/pair/untold_ships_confirm_for_the_old_primary.py`.
