# A full disk reordered an import's conditional records

- **Found by:** the tester of the fixes to tools.
- **Showed:** A large record got `NOSPACE`, and a later small one of the same key was made. The resume exited 0 with a booking deleted that an unbroken import keeps.
- **Cause:** After a batch's conflict, its records were pipelined as commits of their own.
- **Fix:** A key's second record is sent only after its first is answered. The batch goes in rounds, each with one record of a key. Keeping the file's order across keys too cost a round trip for each repeat, and took a script of 20,000 pairs 168 s.
- **Test:** `tests/faults/tools/full_disk_reorders_an_imports_conditions.py`.
