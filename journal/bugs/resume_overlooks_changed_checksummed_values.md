# `--resume` overlooked changed values that end in their checksum

- **Found by:** the tester of the operator's tools.
- **Showed:** It exited 0 with 1,000 keys that differed from the file.
- **Cause:** The note had a CRC-32C of the records, without their conditions.
- **Fix:** It has a chained SHA-256 too, conditions included. The note has format 2.
- **Test:** `tests/faults/tools/resume_overlooks_changed_checksummed_values.py`.
