# A rebuilt page kept a bad batch from being undone

- **Found by:** a tester of the tools, in the first check.
- **How it showed:** after the primary rebuilt a damaged page, `diff --until` left that page's bad values alone, as "written since". `IFUNWRITTEN` and `WATCH` failed on its keys, absent ones too, and `CHANGES` listed them all.
- **Cause:** the rebuild was a commit that cleared the page and put its records, so each value got the rebuild's version, and the range counted as erased.
- **Fix:** each record is put back with the version that wrote it, which the follower's proof or the log gives, through the new log operation "written at". Cells could already hold a value older than their stamp. Clearing a part notes no erase; `give-up` still does. Teaching only `diff` to compare values was rejected: it would undo a later write of the same value, and leave the conditions wrong. It costs 11 bytes of log and 8 of page for each record.
- **Test:** `tests/faults/tools/rebuilt_page_keeps_a_bad_batch_from_being_undone.py`, and `LostPage.ARebuildIsNoWrite`.
