# A rollback reuses versions of a new database, a founder or the library

- **Found by:** review.
- **Showed:** After a rollback of the volume, versions 2 to 6 went to other commits.
- **Cause:** Only a lone primary skipped at its start, and for an hour after `init` it took its files' word that it was new.
- **Fix:** Every run that has only its disk's word skips. That a database is new is kept in [the machine's memory](../skipping-ahead.md#no-disk-can-say-that-it-is-new).
- **Tests:** `old-disks/new_primary_rolled_back_counts_from_2_again.py`, `old-disks/rolled_back_primary_founds_a_pair.py` and `library/library_rolled_back_reuses_versions.py` in `tests/faults`.
