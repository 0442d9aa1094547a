# `CHANGES` missed the ranges that came with the whole database

- **Found by:** the tester of clients. The developer of grants found the same after emptying the directory, and after a promotion.
- **Showed:** After `--convert-to everything` it gave no `OUTSIDE`, and none of a gained range's 500 keys.
- **Cause:** Only a slice's label had the list of gained ranges, and only there was it consulted.
- **Fix:** The whole database counts as a slice of all keys. Its label keeps the list, in history format 3, which only a former ship writes. A single primary passes the list on. If the directory was emptied, the witness's header shows that it had a slice, and every range counts as gained.
- **Cost:** A conversion syncs once more. A former ship decodes its last label at each step, as a ship does, and `CHANGES` decodes the label twice on every node.
- **Later:** The list went with the directory, and a member dropped it. [The witness now has what is needed](changes_forgets_what_a_former_ship_gained.md).
- **Test:** `tests/faults/history/changes_misses_ranges_*.py` and `tests/replica/gained_ranges_test.cpp`.

The variants of an emptied and a seeded ship are `changes_misses_ranges_that_an_emptied_ship_gained` and `changes_misses_ranges_that_a_seeded_ship_gained`.
