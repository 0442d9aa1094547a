# A replaced rival fenced its successor, and went on

- **Found by:** the tester of the core.
- **Showed:** Two promoted primaries, each with commits, met. Only the one that was called was fenced, and the caller went on acknowledging commits.
- **Cause:** Our rule for rival jumps needs each to see the other's version. The fenced one put it in its refusal, which `Inquiry` dropped. Up to 0.4.0 the higher jump won, so one direction sufficed.
- **Fix:** A primary that is refused by a fenced one judges the position in that refusal. Followers still ignore it, or they could move to a fenced primary.
- **Test:** `tests/faults/history/replaced_rival_fences_its_successor_and_goes_on.py`.
