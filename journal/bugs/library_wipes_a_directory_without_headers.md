# The library erases a directory that lacks its headers

- **Found by:** a check of the library's fixes.
- **Showed:** It opened as new, and 100 keys were gone for good.
- **Cause:** Any store without headers was taken for an unfinished creation.
- **Fix:** The library and `init` refuse more than one page, or any log.
- **Test:** `tests/faults/library/library_wipes_a_directory_without_headers.py`.
