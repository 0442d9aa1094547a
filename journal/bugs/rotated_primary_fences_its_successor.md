# After a rotation, a lost primary fenced its successor by booting

- **Found by:** seed 20331 of `simulate starts`. No release had it.
- **Showed:** A primary was restored with `--force`, and was lost before any commit. A follower was promoted and took commits. The first then booted, and its successor was fenced when the two met.
- **Cause:** With any list of keys, each start of a primary made an empty commit, so that relays get a version of the current key. That made its jump [a rival](../rival-jumps.md).
- **Fix:** It makes none at a jump that the list does not name. Such a jump came after the rotation, and so is a version of the current key.
- **Left:** A rotation that follows the jump still makes a commit, and so a rival.
- **Test:** `Histories.ALostPrimaryThatMerelyBootsAfterARotationDoesNotFenceItsSuccessor`
