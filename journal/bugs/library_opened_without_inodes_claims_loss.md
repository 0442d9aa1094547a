# A library that was opened without inodes claimed a loss

- **Found by:** the tester of clients.
- **Showed:** a moved directory was opened on a disk with no inode left. Every later open threw `kCorrupt`, though nothing was lost.
- **Cause:** the directory could not note its new witness, and so later denied having known it.
- **Fix:** such a witness takes an id that says so, and is judged by its version alone until an open can write the note. Until then an old copy that has gone past that version elsewhere is not noticed, as in 0.4.0. Refusing to open would keep a program from deleting on a full disk.
- **Test:** `tests/faults/recovery/library_opened_without_inodes_claims_loss.py`.
