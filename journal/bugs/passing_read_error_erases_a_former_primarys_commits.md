# A passing read error erased a former primary's commits

- **Found by:** the tester of failing disks.
- **Showed:** 3 of 200 acknowledged commits reached the file of abandoned records.
- **Cause:** It cut its log as it opened, before it knew what the new history kept.
- **Fix:** The cut waits for the first change, and one that abandons versions behind a failed read is refused. See [the-only-copy.md](../the-only-copy.md).
- **Test:** `tests/faults/recovery/passing_read_error_erases_a_former_primarys_commits.py`, and `FormerPrimary.GivesUpNothingForAFailedRead`.
