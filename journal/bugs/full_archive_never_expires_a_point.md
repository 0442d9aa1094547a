# A full archive never expired a point

- **Found by:** the tester of known bugs.
- **Showed:** Eight times `--keep` after a burst it had taken no point.
- **Cause:** Points aged only by a newer one, for which there was no room.
- **Fix:** After a fetch that found no room, they age by the archiver's running time. The newest always stays.
- **Test:** `tests/faults/tools/full_archive_never_expires_a_point.py`.
