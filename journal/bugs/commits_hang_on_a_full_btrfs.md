# Commits hung on a full btrfs

- **Found by:** the tester of the store.
- **Showed:** New commits and resends got no answer for 25 s.
- **Cause:** The witness's write needs room there. It was repeated for ever, and every answer queued behind it.
- **Fix:** While it lacks room, new commits are refused and not written. Refusals, and answers that rest on versions already shown, do not wait for it.
- **Test:** `tests/faults/recovery/commits_hang_on_a_full_btrfs.py`.
