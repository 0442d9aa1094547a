# A late ship fences a restored primary that has no commit

- **Found by:** the second reader of the limits, who judged it a choice.
- **Showed:** A restored primary started and took no commit. A ship with later commits fenced it, and a second `restore` did not fetch them.
- **Cause:** Once it has started, its jump counts as a history of its own.
- **Fix:** None. A fetch would take the store below the empty version that its start made, which no store allows. Leaving that version out would give new commits with an `ID` the answer `UNKNOWN`. It is the known issue `late-ship`.
- **Test:** `tests/faults/history/late_ship_fences_a_restored_primary_with_no_commit.py`, an expected failure.

## An attempt that was undone

581a285d let a second `restore` take the skip back and then fetch, if no commit had followed and no follower was listed with that version. Its scripts passed, and so did 73 kills in mid-restore.
But its tester found two new bugs, each in three runs of three:

- A follower can have the empty version unlisted: from a delta file, from an archive, or just before it stopped. It later fenced the working primary, until `restore --force`.
- After a cut fetch, the earlier version was served with the skip's commit time.

The old bug is a refusal with a way round it, and so no worse. The change was reverted.

| Option | Verdict |
|---|---|
| The second restore jumps | No. The commits of any ship that is still at sea would be abandoned without `--force`. |
| Fetch, and then refuse | No gain. It takes two commands and `--force`, as the ship's backup does. |
| A lineage that names one empty version as abandoned | Not built. It would work, but is a new format that followers of 0.4.0 could not follow. |
