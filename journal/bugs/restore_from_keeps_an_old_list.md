# `restore --from` makes an old list trusted again

- **Found by:** a check of the operator's tools.
- **Showed:** `promote` exited 0 and abandoned 200 confirmed commits.
- **Cause:** Only a restore in place disowned an old copy's list of followers.
- **Fix:** Both do.
- **Test:** `tests/faults/pair/restore_from_hides_a_put_back.py`.
