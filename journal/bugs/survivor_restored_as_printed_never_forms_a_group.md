# A member was restored with the wrong state directory

- **Found by:** the tester of the operator's tools.
- **Showed:** The manual's step had no `--state-dir`. `restore` succeeded, and the member could then found no group.
- **Cause:** The marks of its membership stayed in its real state directory.
- **Fix:** `restore` refuses a member of which the default state directory knows nothing. One that is named is taken as it is, since the real one may be lost. The manual has the option.
- **Test:** `tests/faults/tools/survivor_restored_as_printed_never_forms_a_group.py`.
