# A pair's old primary took over although it had heard from its successor

- Found by: the developer, who repeated `pair/takeover_forgets_that_it_was_replaced` on a busy machine to trace [another failure of it](status_asked_across_a_demotion.md). 5 runs of 160 lost commits.
- Showed: the standby had taken over and acknowledged 201 commits. The old primary returned and stepped down, the new one died, and a plain `takeover` on the old one exited 0 without those commits.
- Cause: only an `Append` said that its sender commits alone. But the old primary also learns of the later term from the refusal of its own `Append`, and a successor that has restarted sends no `Append` at all.
  The manual listed this among the cases that look like the other's death, which is true only while nothing is heard.
- Fix: every other message says how far its sender has committed. A confirmed run that hears of a version past its log remembers that, and goes on alone only with `--force`. It forgets once a quorum has committed
  a later entry of its log. Nothing is saved, since a restarted run needs `--force` anyway.
- Its second tester found two gaps, both closed. A standby whose confirmation was not yet known to be committed remembered nothing (`just_confirmed_standby_forgets_its_successor.py`).
  And the old primary's own uncommitted skip hid the versions of a successor with a slow clock (`own_skip_hides_the_successor.py`, `own_skip_hides_a_glimpse.py`).
- Cost: up to 8 bytes in each message but an `Append`.
- Left: a successor of release 0.4.0 says it only when it calls after a restart. And a successor that has only changed tokens or slices has no later version to tell of.
- Test: `tests/faults/pair/takeover_after_a_glimpse_of_the_successor.py`, which failed 8 runs of 8 before, and `takeover_after_a_glimpse_of_a_successor_of_0_4.py`.

| Other option | Why not |
|---|---|
| Each message names the term in which its sender went on alone, and the receiver notes on disk that it was passed over | Built first. The tester of that fix showed that a rolled-back member which had only begun such a term left the sound one unable to take over, even by force (`refused_takeover_disarms_the_sound_member.py`). It also missed a successor that had [lost its directory](takeover_forgets_a_successors_witness.md). |
| Refuse whenever a later term is known than that of the log's end | A candidate that dies before its first entry would leave a sound survivor unable to take over. |
| Add a flag to the refusal alone | A `Join`, a poll and a vote tell as much, and each would need its own rule. |
