# An interrupted restore of a member was refused again

- **Found by:** the tester of the fixes to tools.
- **Showed:** With the default state directory, the repeated command asked for `--state-dir`.
- **Cause:** The fix of `survivor_restored_as_printed_never_forms_a_group` looked for the member's marks, which a restore removes before it ends.
- **Fix:** It looks for the witness, which stays. A state directory that is named and has none gets a warning, since the real one may be lost.
- **Test:** `tests/faults/tools/interrupted_restore_of_a_member_is_refused_again.py`.
