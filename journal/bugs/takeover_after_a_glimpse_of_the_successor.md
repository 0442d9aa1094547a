# A pair's old primary took over although it had heard from its successor

- Found by: the lead developer, who repeated `pair/takeover_forgets_that_it_was_replaced` on a busy machine to trace [another failure of it](status_asked_across_a_demotion.md). 5 runs of 160 lost commits.
- Showed: the standby had taken over and acknowledged 201 commits. The old primary returned and stepped down, the new one died, and a plain `takeover` on the old one exited 0 without those commits.
  If the successor had also shown its signed version, the old primary was fenced only after it had begun a term of its own, and the pair stayed down when both were back.
- Cause: only an `Append` said that its sender commits alone. But the old primary also learns of the later term from the refusal of its own `Append`, and a successor that has restarted sends no `Append` at all.
  The manual listed this among the cases that look like the other's death, which is true only while nothing is heard.
- Fix: every message carries the term in which the sender's log ends, if that log has passed over every other seat. A member whose log ends in an earlier term notes on disk that it was passed over.
- Cost: a byte a message. Release 0.4.0 ignores it and does not send it, so the fix holds once both members are upgraded. Such a member now also refuses `--force`, as one that had an `Append` did.
- Test: `tests/faults/pair/takeover_after_a_glimpse_of_the_successor.py`, which failed 8 runs of 8 before.

| Other option | Why not |
|---|---|
| Refuse whenever a later term is known than that of the log's end | A candidate that dies before its first entry would leave a sound survivor unable to take over. |
| Add the flag to the refusal alone | A `Join`, a poll and a vote tell as much, and each would need its own rule. |
| A further value of `Memory` | It lacks the term. An old image of the survivor would pass over a member that has been confirmed since. |

Not changed: a member that has the later version only from a follower still begins its term before it is fenced.
