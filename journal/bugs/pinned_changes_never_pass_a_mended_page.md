# AT CHANGES never passed a mended page

- **Found by:** a check of clients.
- **How it showed:** `CORRUPT` for as long as the pin lasted, while `AT READ` worked.
- **Cause:** the walk for changes read pages by itself, without the repairs.
- **Fix:** it loads them through the same reader as the other reads.
- **Test:** `tests/faults/clients/pinned_changes_never_pass_a_mended_page.py`.
