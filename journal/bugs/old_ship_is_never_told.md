# A ship of 0.2.0 below an upgraded relay is never told of a promotion

- Found by: the fixing of its neighbours.
- Showed: by reading: the survey cannot see the release of a caller that a relay names. The script uses a clean stop, which is no safer.
- Cause: the relay named it like any other caller.
- Fix: with a synchronous list the relay names it without a list, which `promote` refuses. See [older releases in a promotion](../older-releases-in-a-promotion.md).
- Test: `tests/faults/pair/old_followers_are_never_told.py`.
