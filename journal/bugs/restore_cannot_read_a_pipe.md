# Restore could not read a pipe

- **Showed:** `backup` wrote to a pipe, but `restore --from -`, `verify` and `diff` refused one.
- **Cause:** They read a backup several times: for its header, its checksums, its size as stored, and its pages.
- **Fix:** `verify`, `diff` and a restore into an empty directory read it once, and keep only its head in memory. That restore [builds in a folder of its own](restore_that_cannot_hold_room_drops_the_old_data.md), so a bad stream leaves no store.
  A restore that replaces data needs the other passes, so it copies the stream to a file with no name, on the data's disk.
- **Rejected:** Always copying to `$TMPDIR`, which seldom has room for a large backup.
- **Test:** `tests/e2e/test_piped_backups.py`.
