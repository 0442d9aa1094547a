# A failed system call passes for an answer about the witness

- **Found by:** reading.
- **Showed:** One failed `flistxattr` at a start marked the witness as a copy for good. An unreadable count of copies or `path` passed for none, and the library went without a witness that it could not open.
- **Cause:** Each such error was swallowed.
- **Fix:** Reading throws, and a write that fails is repeated. "Not supported" is a third answer.
- **Test:** `tests/faults/old-disks/passing_error_fences_a_primary.py` and `WitnessErrors`.
