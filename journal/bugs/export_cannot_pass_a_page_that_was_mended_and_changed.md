# An export could not pass a page that was mended and then changed

- **Found by:** work on import and export.
- **How it showed:** `--resume` exited 3 for good.
- **Cause:** only the newest version lent its pages.
- **Fix:** a pin also [keeps the version that a repair makes](../pins-that-last.md#a-mended-page).
- **Test:** `tests/faults/bulk/export_cannot_pass_a_page_that_was_mended_and_changed.py`.
