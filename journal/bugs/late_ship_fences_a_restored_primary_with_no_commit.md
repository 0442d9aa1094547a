# A late ship fences a restored primary that has no commit

- **Found by:** the second reader of the limits, who judged it a choice.
- **Showed:** A restored primary started and took no commit. A ship with later commits fenced it, and a second `restore` did not fetch them.
- **Cause:** Its start skips to an empty version, which clients need for `SINCE`. That lies above the ship's, and no open store goes to a lower version.
- **Fix:** If only skips follow the version from which the ship went on, `restore` takes them back and then fetches. The witness goes first, with a new restore id and a fence. Then the closed store's header gets the earlier label.
  The start used to add an empty commit to its skip, which cannot be told from a client's delete of an absent key. It now only skips. A fence also counts as fetched if the data has that very point, so a restore that is killed after its fetch can be run again.
- **Tests:** `history/late_ship_fences_a_restored_primary_with_no_commit` and `history/late_ship_fences_a_primary_that_was_restored_twice`, which both fail at a7c2afe6. The second's control is that delete.
  `Restore.ASkipThatIsTakenBackInPartCanStillFetchAndIsNeverServedBelow` loses power at each write.
- **Cost:** If the fetch fails, the primary stays fenced, as the ship would have left it. Its commit IDs are forgotten, as at any restore. A follower that took the empty version, is out of reach and is not listed with it, later fences the primary until `restore --force`.
  The version that it goes back to keeps the skip's commit time, since its own was overwritten. The fetch or the next skip replaces it, so it could show only if the fetch failed, a later restore went on without it, and the disk was too full to skip.
- **Left:** `late-ship`, once a follower has taken the empty version: `history/late_ship_meets_a_follower_of_the_restore`. It also stays for a primary that was started by 0.4.0.

| Option for what is left | Verdict |
|---|---|
| The second restore jumps | No. That follower would go on, but the commits of any ship that is still at sea would be abandoned without `--force`. |
| Fetch, and then refuse | No gain. It takes two commands and `--force`, as the ship's backup does. |
| A lineage that names one empty version as abandoned | Not built. It would work, but is a new format that followers of 0.4.0 could not follow. |
| No empty version at the start | No. Every new commit with an `ID` would get `UNKNOWN`. |
