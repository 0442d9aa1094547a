# A former primary backed up a stale slice

- Found by: the tester of known bugs.
- Showed: after a switchover, `backup --slice` at the former primary wrote an older version than it had served.
- Cause: `Source::await_slice` took a standby for the primary, waited for a signature, and then settled for the last one.
- Fix: a standby refuses at once. Only a relay that is cut off from the primary gives its last signed version.
- Test: `tests/faults/tools/former_primary_backs_up_a_stale_slice.py`.
