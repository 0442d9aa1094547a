# `compact` dropped the hash of a member's entries

- **Found by:** the tester of the operator's tools, by reading. Its one try on the real programs was caught by a fence.
- **Showed:** A compacted member's log began with no hash, as one of 0.4.0 does. It then matched any log of that term and length, so a machine that was resumed with its memory could have spliced two.
- **Cause:** `compact` builds the new base by itself, and was overlooked when the hash was added.
- **Fix:** The base takes the hash of the last entry that it replaces.
- **Test:** `KeepsTheHashOfTheEntriesThatCompactionDrops` in `tests/sim/group_member_test.cpp`.
