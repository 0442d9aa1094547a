# A nearly full relay feeds no slice without the primary

- **Found by:** the tester of the fix to slices' long transfers.
- **Showed:** The primary died just as the relay ended a transfer, and ships stayed `loading` until it returned: in 5 runs of 17, and in 1 of 14 before that fix. With it, one ship also waited 15.6 s for a signature that could not come.
- **Cause:** The relay gave up its only signed version, and only the primary can sign another. In three logs of three that came one or two seconds after the last commit, when nothing needed the room: a checkpoint had
  only taken the version's old pages past their share. The signature was dropped even if it was for the relay's own version.
- **Fix:** The share of the disk ends no holder of the last signed version while that is within 2 s of commits of the relay's own. With the primary up a later one takes its place, and without it the pages no longer grow.
  A signature for the relay's own version is never dropped. On a busy machine the script failed in three runs of four before, and in none of ten after.
- **Left:** A change that needs the room still ends that version, as do `--pin-mb` and the budget of memory. The ships then wait for the primary.
- **Test:** `tests/faults/large/nearly_full_relay_feeds_no_slice_without_the_primary.py`, and `HoldsTest.ASparedVersionOutlastsTheShareOfTheDiskButNotAChangeThatNeedsIt`.
