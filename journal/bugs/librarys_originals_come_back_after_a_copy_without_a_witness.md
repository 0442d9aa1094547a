# The library's originals come back after a copy without a witness

- **Found by:** the tester of the fixes to history.
- **Showed:** A folder with a database and its state directory was renamed aside, and the program committed on a copy of the database alone. The folder came back, and opened without that commit.
- **Cause:** A library's new witness leaves no [count](../a-durable-witness.md#a-count-further-up), since nobody vouches for it.
- **Fix:** From a path's second witness on, each run that commits [leaves its first version](../originals-and-notes.md#a-librarys-copy-with-a-new-witness) further up.
- **Still open:** [Two kinds of older backup](../originals-and-notes.md#what-the-tester-still-found).
- **Cost:** A few small files, and their syncs at such a run's first commit.
- **Test:** `tests/faults/history/librarys_originals_come_back_after_a_copy_without_a_witness.py`, and `TwoFolders` in `tests/library/lost_commits_test.cpp`.
