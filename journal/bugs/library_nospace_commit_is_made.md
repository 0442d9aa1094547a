# The library made commits that it had refused for lack of room

- **Found by:** a check of the clients.
- **Showed:** With the state directory on a full btrfs, 20 of 20 commits threw kNoSpace and were there later.
- **Cause:** A regression of the library's witness, which is written after the log. Its error went to the caller as it was.
- **Fix:** That commit gets kIo, whose outcome is open. Later ones are refused before they reach the log, until the witness can be written. On btrfs itself, 1 of 20 got kIo and 19 changed nothing.
- **Test:** `tests/faults/library/library_nospace_commit_is_made.py`.
