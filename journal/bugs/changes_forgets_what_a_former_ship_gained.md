# `CHANGES` forgot what a former ship had gained

- **Found by:** the developer who fixed [the conversion](changes_misses_ranges_gained_by_converting_to_everything.md).
- **Showed:** A ship was moved to the whole database, and then lost its directory or became a member. With a `since` from before the move, `CHANGES` gave no `OUTSIDE`, and none of a gained range's keys.
- **Cause:** Only the directory had the list of gained ranges, and three places made a label without it.
- **Fix:** The witness keeps the version after the last that the node showed of a slice. A directory that knows of no later gain counts all keys as gained then. A node that loses its witness takes a new restore id, so its clients start from 0 anyway. Members and a mending primary pass the list on.
- **Cost:** 8 bytes of the witness. After such a loss, the ranges that the ship always had get `OUTSIDE` too.
- **Test:** This script, `changes_forgets_what_a_new_member_gained.py`, and `GainedRanges.ComeFromTheWitnessWhereTheDirectoryHasForgottenThem`.
