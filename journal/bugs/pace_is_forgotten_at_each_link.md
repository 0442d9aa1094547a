# A pace is forgotten at each new link (open)

- **Found by:** the tester of the operator's tools.
- **Shows:** With `--pace 60s`, four restarts of the source brought four updates in 17 s. Nothing wrong is served.
- **Cause:** A source times a follower's turns for each link, and every Ask opens a turn at once. The follower does not say when it was last updated.
- **Tried:** The source counted the pace from the lag and the commit time in the Hello, with no new frame. The script went from four updates to none, but a follower's own restart still brought one.
  Its tester found that after any restart of the primary a paced ship then said `catching_up` for a whole pace, 7 times of 7, with a lag of a day if its clock was that fast. A turn that was cut short waited too. It was left out.
- **Not built:** The follower could ask for nothing until its turn. Damage, a changed slice and an abandoned history must not wait, and a restart would need the time on disk.
- **Test:** `tests/faults/links/pace_is_forgotten_at_each_link.py`, marked `pace-forgotten`.
