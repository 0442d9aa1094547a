# A slice's backup did not fit its ship after a repeated slice set

- Found by: the tester of the fixes to tokens and slices.
- Showed: A promotion forgot a slice, and the operator repeated `slice set`, as the manual says. The ship goes on by link. But `backup --slice` now writes the name's other id, so the ship, once seeded from it, refuses to start: "holds the slice aurora, and the token is not for that".
- Cause: The name keeps two ids, and `require_slice` takes the one of higher rank. By reading, after each later `slice set` both have one number, so the hash picks anew for `backup --slice` and `token issue`.
- Fix: The id that comes back gets the name's highest number, and keeps it. A token that was issued for the other id meanwhile still follows, but must be replaced to seed a ship.
- Test: `tests/faults/grants/slices_backup_does_not_fit_after_a_repeated_set.py`.
