# A full follower flapped, and never tried a newer version

- **Found by:** a check of operations.
- **How it showed:** a follower whose disk filled as its transfer paused left `no_space` three times a second, and stayed on its version after all data was deleted.
- **Cause:** the save at the pause failed, and the retry did not repeat it and so seemed to succeed. That reset the wait for a newer version each time.
- **Fix:** the retry repeats a pause that failed.
- **Test:** `tests/faults/full-disks/full_follower_flaps_and_never_tries_a_newer_version.py`.
