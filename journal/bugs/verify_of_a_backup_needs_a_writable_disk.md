# verify_of_a_backup_needs_a_writable_disk

- **Finder:** the tester of the operator's tools
- **Kind:** promise (minor)
- **Promise:** O2 ("writes nothing"; tools.md: "rebuilds the pages in memory").
- **How it shows:** With a read-only temporary directory, `verify` of a sound backup exits 1, "cannot create the directory .../tidemark-scratch-...". Seen once for the same cause: `restore --from` exits 4 if the state directory shares the full disk, though the old data's room is meant to count.
- **Cause** (by reading; paths are below `src/`)**:** `BackupFile::hash_backup` (replica/offline/backup_file.cpp) creates a `ScratchStore` on disk only to have an empty base.
- **Runs:** At 55fdac45. 3 of 3 fail; control 2 of 2 pass.
- **Fix:** The empty base is an `EmptySnapshot`, in memory. `diff` against a backup and the measuring of `restore --from` need no scratch directory either.
- **Test:** `tests/faults/tools/verify_of_a_backup_needs_a_writable_disk.py`.
