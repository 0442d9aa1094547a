# A full follower got the step that did not fit again

- **Found by:** work on access and on the group, since `SmallDisk.OneThatFilledUpByStepsDoesToo` failed for a few seeds.
- **Showed:** The data was deleted while the follower was still within reach of steps, and it stayed `no_space` until the next commit.
- **Cause:** It tried the newest version once, and its source answered with the next step, which had not fitted before.
- **Fix:** Such a try asks for a fresh body, which older sources understand too.
- **Test:** `SmallDisk.OneThatCouldStillGetStepsIsNotGivenTheSameAgain` in `tests/sim/resume_test.cpp`.
