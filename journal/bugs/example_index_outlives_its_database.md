# The example index outlived its database

- **How it showed:** its follower got a new database, and it went on from its old version. The screen did the same, and `depot_lookup.mjs` awaited a bare number.
- **Cause:** the examples kept a version without its restore id. That alone is not enough either: every new primary has the same one.
- **Fix:** a position has the restore id and the database id, and following starts again when either differs. The lookup waits with its commit's epoch, and compares restore ids. `book_shipment.py` keeps no version, and its conditions are decided by the primary.
- **First try:** it left a broken connection to the garbage collector, and hung in 3 runs of 24. redis-py 4.3 then takes its pool's lock twice.
- **Test:** `tests/faults/clients/example_index_outlives_its_database.py`, and those of the examples in `tests/clients`.
