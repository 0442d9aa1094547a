# The library's originals come back after a copy without a witness

- **Found by:** the tester of the fixes to history.
- **Showed:** A folder with a database and its state directory was renamed aside, and the program committed on a copy of the database alone. The folder came back, and opened without that commit.
- **Cause:** A library's new witness leaves no [count](../a-durable-witness.md#a-count-further-up), since nobody vouches for it.
- **Fix:** None. A count would refuse two state directories that take turns on one database, which is plain use. The note would need a version, written at each commit. It is the known issue `originals-back`.
- **Test:** `tests/faults/history/librarys_originals_come_back_after_a_copy_without_a_witness.py`, an expected failure.
