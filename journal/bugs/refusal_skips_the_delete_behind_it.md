# A refusal skipped the commits behind it

- **Found by:** a check of clients on short disks, by reading.
- **Showed:** A wide commit of DELs that did not fit took a large DELRANGE in the same batch with it. So did any refusal while a checkpoint was overdue.
- **Cause:** The pipeline stopped trying, since a full disk can be slow to refuse a write. But these were refused by the count of the room, which is quick.
- **Fix:** It stops only after a write has really failed.
- **Test:** `FullDiskBatch` in `tests/replica/full_disk_test.cpp`.
