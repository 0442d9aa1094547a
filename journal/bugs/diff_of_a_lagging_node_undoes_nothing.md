# diff of a follower that lagged undid nothing

- **Found by:** a check of clients.
- **How it showed:** it found 0 records, and the import left all 200 bad values.
- **Cause:** it compared the backup with whatever the node showed.
- **Fix:** it goes on from a standby to the primary. A follower gets 3 s to show that it has every commit from before the command, and is otherwise refused.
- **Test:** `tests/faults/bulk/diff_of_a_lagging_node_undoes_nothing.py`.
