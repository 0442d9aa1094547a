# A killed former primary stayed `diverged`, and fenced nobody

- Found by: a check of promotions and restores.
- Showed: the primary that lacked its commit went on serving.
- Cause: a primary signed its own data only at a clean stop, and a follower has no key.
- Fix: the witness, which is written with each version anyway, also takes the last sealed header. The first version of a run is signed
  before it is acknowledged, since a run that starts from the same data forks there. Signing every version would put the hashing that
  seals spread over 40 ms into each commit, so later ones are [attested](../attesting-a-version.md).
- Test: `tests/faults/promotion/former_primary_stays_diverged.py`, and `SplitBrain.AKilledPrimaryThatComesBackAsAFollowerFencesOneThatLacksItsCommits`.
  The script now puts the witness back in place, since a copied one is noticed and its primary then takes no commit.
