# A full primary kept clients waiting past its limit

- **Found by:** the tester of tests that fail by chance.
- **Showed:** With 200 clients, `NOSPACE` came after 22 to 27 s.
- **Cause:** The 5 s counted from when a commit headed the queue.
- **Fix:** They count from when a wait for room first held it up. A delete keeps a wait of its own, since it may be what frees the disk.
- **Test:** `tests/faults/recovery/full_primary_keeps_clients_waiting_past_its_limit.py`.
