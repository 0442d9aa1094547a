# A library with no home opened an older copy

- **Found by:** the tester of known bugs.
- **Showed:** It had 10 of 50 keys, and said nothing.
- **Cause:** It went without a witness if the default state directory was missing, read-only or full.
- **Fix:** The witness then goes beside the database, and with no place for it the constructor throws. Refusing at once would have stopped programs that ran well, and failed `library_cannot_open_with_a_full_home`.
- **Test:** `tests/faults/history/library_without_a_home_opens_an_older_copy.py`.
