# The file could shrink while a segment was taken

- **Found by:** the tester of the store, as a lead by reading.
- **Showed:** Never, in any run.
- **Cause:** Giving up a staged tree shrank the data file without the checkpoint's lock, while a checkpoint or a mended copy could be taking a segment.
- **Fix:** `FreeSpace` takes one lock for both.
- **Test:** None shows it.
