# A primary whose list was damaged counted a newcomer

- Found by: the random test of the rule for promotions.
- Showed: promoting a cut-off follower lost the newcomer's commits.
- Cause: the notes from which the list was recalled do not say who counts, and a promoted primary has none. A recalled follower also had no address, so a namesake without one replaced it.
- Fix: `fleet.ids` says who counts, and a recalled follower is not replaced.
- Test: `SuccessionRule.NothingConfirmedIsLostWithoutForce`, seeds 419 and 491 at the time.
