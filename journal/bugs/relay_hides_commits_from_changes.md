# A relay hid commits from `CHANGES`

- **Found by:** the tester of whole followers and relays.
- **Showed:** A client's copy kept a deleted booking and missed a put.
- **Cause:** No hash covers the root's own birth, and `CHANGES` trusted it.
- **Fix:** It goes by the signed version, and from there by births and stamps, which are hashed. Signing the birth would have cut off followers of 0.4.0. A tree of one leaf now lists the gap after its last key at every later version, a delete that changes nothing.
- **Test:** `tests/faults/history/relay_hides_commits_from_changes.py`.
