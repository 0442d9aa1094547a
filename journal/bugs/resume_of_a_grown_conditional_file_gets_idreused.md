# `import --resume` of a grown file with conditions failed for good

- **Found by:** the tester of the operator's tools.
- **Showed:** A commit timed out and was made, the file grew, and each resume got `IDREUSED`.
- **Cause:** A fix of this release gave these commits IDs, but the note did not say where the open one ended. The resume cut a longer one under the same ID.
- **Fix:** The note has that prefix, and a resume cuts there if the input still matches it. If the records changed and the commit was made, the error says so.
- **Test:** `tests/faults/tools/resume_of_a_grown_conditional_file_gets_idreused.py`.
