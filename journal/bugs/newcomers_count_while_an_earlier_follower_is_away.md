# Newcomers counted while the only earlier follower was away

- Found by: the random test of the rule for promotions.
- Showed: promoting that follower lost their commits.
- Cause: a clean stop made it a newcomer, and a list of nothing but newcomers needs no introductions.
- Fix: a follower that is merely away keeps the others waiting, and a stop makes newcomers only if one that counts is there.
- Test: `SuccessionRule.NothingConfirmedIsLostWithoutForce`, seed 432 at the time.
