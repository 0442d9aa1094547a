# A node keeps fewer SCAN cursors with long keys

- **Found by:** the tester of clients.
- **How it showed:** with keys of 1 kB a node kept about 7,500 unused cursors, and the manual said 60,000. A forgotten cursor repeats keys, and misses none.
- **Cause:** the table is bounded by bytes: 8 MiB, at 96 bytes and the key for each cursor. The manual's figure was for keys of about 40 bytes.
- **Fix:** the manual gives the bound and both figures. Keeping 60,000 of the longest would take 64 MiB, and as much again for used ones.
- **Test:** none, since the program is unchanged.
