# Originals came back after a backup ran in their place

- **Found by:** the tester of the fixes to history.
- **Showed:** A primary's folder was renamed aside, and a backup was restored at its path and took a commit. The original came back, and served without it.
- **Cause:** Only a restore that did not jump left [a count](../a-durable-witness.md#a-count-further-up).
- **Fix:** Every restore or promotion does that makes a primary where no primary's witness was.
- **Test:** `tests/faults/history/originals_come_back_after_a_backup_ran_in_their_place.py`.
