- **Finder:** the tester of the fixes to transfers.
- **Kind:** promise. No wrong data.
- **Promise:** F2; fleet: sharing adds at most a fifth.
- **How it shows:** plain use. A ship missed an index of long keys with empty values (19 MB). A depot that has it, and lacks 5 MB, returns just after the ship and is sent 24.4 MB.
- **Cause (by reading):** `DeltaProfile` in `src/transfer/delta_size.cpp` prices a cell at 8 bytes plus its value. Keys are not counted.
- **Runs:** 3 of 3 fail at 8380f08f; control (the same bytes in values) 2 of 2 pass.
- **0.4.0:** has it too (1 run). 3cb0cddf does not cover this input.
- **Fix:** None yet.
- **Test:** `tests/faults/transfers/depot_joins_the_delta_of_an_index.py`, which is expected to fail.
