# `restore` took an old copy of a member without a word

- **Found by:** the tester of the operator's tools.
- **Showed:** It abandoned 50 commits that the state directory knew of, with no `--accept-damage`.
- **Cause:** A copy from before the member's last start was only a doubt, and was refused before its entries were compared with the marks.
- **Fix:** Entries that such a copy lacks count as damage, as they do in a more recent copy.
- **Test:** `tests/faults/tools/restore_takes_an_old_copy_of_a_member_silently.py`.
