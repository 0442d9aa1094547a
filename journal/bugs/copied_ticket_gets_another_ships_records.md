# A copied ticket got another ship's records

- Found by: the tester of known bugs.
- Showed: Whoever hands in a copy of another ship's ticket can read 20 of its 20 values in the file.
- Cause: `replica/carried/download.cpp` does not encrypt to the token, and `--slice` is optional.
- Fix: Where followers can have different rights, `delta make` needs `--slice`.
- Test: `tests/faults/grants/copied_ticket_gets_another_ships_records.py`.
