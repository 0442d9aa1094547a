# A stray copy of a primary left a proof that fenced the real one

- **Found by:** the history checker's `false_history`, in two runs of three. It came with the file `proofs`.
- **Showed:** A rolled-back copy took commits and was fenced. The true primary was then fenced by a version that no follower held.
- **Cause:** A promoted primary dials the old addresses. A follower there did not keep its header, but passed it up, and the relay above took it for a follower's.
- **Fix:** A follower passes on nothing that a primary shows it but a jump.
- **Test:** `SplitBrain.AStrayCopyThatNobodyFollowedLeavesNoProofAgainstThePrimary`.
