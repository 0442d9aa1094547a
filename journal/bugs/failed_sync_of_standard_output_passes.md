# A failed sync of standard output passed

- **Found by:** the tester of failing disks, as a lead by reading. It was reproduced later, with the error injected.
- **Showed:** `backup - > FILE` exited with 0 though the file's sync had failed with `EROFS`.
- **Cause:** That error was taken for a pipe's, whatever standard output was.
- **Fix:** It counts if the descriptor is a regular file's.
- **Cost:** None.
- **Test:** `tests/faults/bulk/failed_sync_of_standard_output_passes.py`.
