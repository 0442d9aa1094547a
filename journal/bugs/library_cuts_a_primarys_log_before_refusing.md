# The library cuts a primary's log before refusing it

- **Found by:** a check of the library.
- **Showed:** The primary was fenced where it would have mended itself.
- **Cause:** The label was checked after recovery.
- **Fix:** `Store::peek` reads the label and writes nothing. A follower checks its token that way too.
- **Test:** `tests/faults/library/library_cuts_a_primarys_log_before_refusing.py`.
