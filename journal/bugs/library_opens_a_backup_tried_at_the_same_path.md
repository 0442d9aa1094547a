# The library opened a backup that was tried at the same path elsewhere

- **Found by:** the tester of clients.
- **How it showed:** a backup took one commit on a second machine, at the usual path. Put in the real one's place, it opened without a word and lacked 100 commits.
- **Cause:** a directory noted its departures by path, and this one had never changed its path.
- **Fix:** a library's witness has a random id, and departures go by that. A first try locked a service out after an operator had accepted the loss with another state directory, so an accepted loss counts for every witness of that path. The file is now written at the first opening.
- **Test:** `tests/faults/history/library_opens_a_backup_tried_at_the_same_path.py`.
