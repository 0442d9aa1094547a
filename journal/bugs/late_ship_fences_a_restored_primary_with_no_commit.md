# A late ship fences a restored primary that has no commit

- **Found by:** the second reader of the limits, who judged it a choice.
- **Showed:** A restored primary started and took no commit. A ship with later commits fenced it, and a second `restore` did not fetch them.
- **Cause:** Once it has started, its jump counts as a history of its own.
- **Fix:** None built. A fetch would take the store below the empty version that its start made, which no store allows. Leaving that version out would give new commits with an `ID` the answer `UNKNOWN`. It is the known issue `late-ship`.
- **Test:** `tests/faults/history/late_ship_fences_a_restored_primary_with_no_commit.py`, an expected failure.
