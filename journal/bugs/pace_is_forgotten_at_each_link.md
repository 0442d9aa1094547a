# A pace is forgotten at each new link (narrowed)

- **Found by:** the tester of the operator's tools.
- **Shows:** With `--pace 60s`, four restarts of the source brought four updates in 17 s. Nothing wrong is served.
- **Cause:** A source times a follower's turns for each link, and every Ask opens a turn at once. The follower does not say when it was last updated.
- **Tried:** The source counted the pace from the lag and the commit time in the Hello, with no new frame. The script went from four updates to none, but a follower's own restart still brought one.
  Its tester found that after any restart of the primary a paced ship then said `catching_up` for a whole pace, 7 times of 7, with a lag of a day if its clock was that fast. A turn that was cut short waited too. It was left out.
- **Fix, for a link that drops:** The first turn of a link comes when the lag in the Hello reaches the pace, or as soon as the follower reports `catching_up`. Four drops brought no update, where they had brought one or two.
- **Fix, for a restart of the primary:** The follower dropped the date of its version at each new run, since uptimes of two runs cannot show whether its own clocks have stood still. It now dates the new run's first heartbeat by
  the primary's wall clock, and keeps its date if its own clocks agree: no more than 0.25 s less, or 3 s more. So neither clock is trusted alone. To hide a freeze, the primary's clock must be set back by about as long, between the two runs.
  Four restarts bring no update, where they brought four, and it stays `in_step`.
- **Still open:** The follower's own start brings one. It would have to save both clocks' readings with each turn.
- **Not built:** The follower could ask for nothing until its turn. Damage, a changed slice and an abandoned history must not wait, and a restart would need the time on disk.
- **Tests:** In `tests/faults/links`: `pace_is_forgotten_when_a_link_drops.py`, `pace_is_forgotten_at_each_link.py`, and the open `pace_is_forgotten_at_the_followers_start.py`, marked `pace-forgotten`.
