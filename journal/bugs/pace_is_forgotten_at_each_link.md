# A pace is forgotten at each new link (narrowed)

- **Found by:** the tester of the operator's tools.
- **Shows:** With `--pace 60s`, four restarts of the source brought four updates in 17 s. Nothing wrong is served.
- **Cause:** A source times a follower's turns for each link, and every Ask opens a turn at once. The follower does not say when it was last updated.
- **Tried:** The source counted the pace from the lag and the commit time in the Hello, with no new frame. The script went from four updates to none, but a follower's own restart still brought one.
  Its tester found that after any restart of the primary a paced ship then said `catching_up` for a whole pace, 7 times of 7, with a lag of a day if its clock was that fast. A turn that was cut short waited too. It was left out.
- **Fix, for a link that drops:** The first turn of a link comes when the lag in the Hello reaches the pace, or as soon as the follower reports `catching_up`. Four drops brought no update, where they had brought one or two.
  A restart of the follower or the primary loses the proof of its lag, so that still brings one. To carry the proof across would mean trusting the primary's wall clock.
- **Not built:** The follower could ask for nothing until its turn. Damage, a changed slice and an abandoned history must not wait, and a restart would need the time on disk.
- **Tests:** `tests/faults/links/pace_is_forgotten_when_a_link_drops.py`, and the open `tests/faults/links/pace_is_forgotten_at_each_link.py`, marked `pace-forgotten`.
