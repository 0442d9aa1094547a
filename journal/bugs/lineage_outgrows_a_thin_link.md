# A long lineage kept a ship from its greeting

- **Found by** the tester of "known bugs, tried".
- **How it showed:** After 200 restarts of the primary, each call on 9.6 kbit/s timed out.
- **Cause:** A hello of any size had the same time, and bytes were seen only in whole TLS records.
- **Fix:** As for [a damaged ship](damaged_ship_never_reconnects.md), and bytes count within a record. The lineage still grows.
- **Test:** `tests/faults/links/lineage_outgrows_a_thin_link.py`.
