# A resumed import called undecided records written

- **Found by:** the tester of clients.
- **Showed:** An undo lost its connection, and was resumed. It said of 291 keys that they had been written since, which none had, and exited with 0 where 6 was due.
- **Cause:** The primary keeps no reason with a conflict's ID, and answered each repeat with "did not hold".
- **Fix:** That answer now names both reasons, and the import tries those conditions again with nothing to write. Keeping the reason would need a new format of the IDs.
  A resume still counts only the records that it meets itself; the earlier run has named the others.
- **Cost:** One more request for each such record, in one batch of a resume.
- **Test:** `tests/faults/tools/resumed_import_calls_undecided_records_written.py`.
