# The example index outlived its database

- **How it showed:** its follower got a new database, and it went on from its old version. The screen did the same, and `depot_lookup.mjs` awaited a bare number.
- **Cause:** the examples kept a version without its restore id. That alone is not enough either: every new primary has the same one.
- **Fix:** a position has the restore id and the database id, and following starts again when either differs. The lookup waits with its commit's epoch, and compares restore ids. `book_shipment.py` keeps no version, and its conditions are decided by the primary.
- **Test:** `tests/faults/clients/example_index_outlives_its_database.py`, and those of the examples in `tests/clients`.
