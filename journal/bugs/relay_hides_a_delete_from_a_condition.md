# A relay could hide a delete from a later `IFUNWRITTEN`

- **Found by:** the developer, by reading.
- **Showed:** A condition passed for a key that had been deleted since. It takes a tree of one leaf, a relay that forges its birth, and a promotion of that follower.
- **Cause:** For an absent key after the last, `TreeReader::last_write` gave the leaf's birth. No hash covers a root's.
- **Fix:** A root's birth says nothing. Where the deletes are forgotten too, such a condition is undecided.
- **Test:** `tests/faults/history/relay_hides_a_delete_from_a_condition.py`. [Every other field](../what-a-source-sends.md) was reviewed with it.
