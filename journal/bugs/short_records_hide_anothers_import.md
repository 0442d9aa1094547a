- **Finder:** the tester of the fixes to transfers.
- **Kind:** promise. No wrong data.
- **Promise:** F2; fleet: sharing adds at most a fifth.
- **How it shows:** plain use. A depot lacks 300,000 short records that pack into 0.03 MB. It is sent 4.05 MB, with an import that it has, since a ship that is still away lacks that.
- **Cause (by reading):** `packed_size_of` in `src/transfer/delta_size.cpp` counts values under 128 bytes unpacked. The depot's own delta seems to be 38 MB, so the ship's floor seems cheap.
- **Runs:** 3 of 3 fail at 8380f08f; control (the ship has the import) 2 of 2 pass.
- **0.4.0:** has it too (1 run). 3cb0cddf does not cover this input.
- **Fix:** None yet.
- **Test:** `tests/faults/transfers/short_records_hide_anothers_import.py`, which is expected to fail.
