# A follower counted under its old name while its clone had the list

- **Found by:** a check of the core.
- **Showed:** A clone under another name called once. The original returned and confirmed a commit. Promoting the clone exited 0 and lost it.
- **Cause:** A regression of [the fix for renames](renamed_depot_stops_commits.md), which assumed that no list had the new name before an introduction. The renamed one is sent that list itself.
- **Fix:** The list takes the new name only while another follower is there to hear of it, and from then on the old name needs an introduction too. Keeping both names in the list would also cover an introducer that leaves at that moment, but changes a format that older nodes pass on.
- **Test:** `tests/faults/pair/clone_that_has_called_answers_for_its_twin.py`.
