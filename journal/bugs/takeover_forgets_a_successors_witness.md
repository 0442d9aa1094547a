# A member forgot after 2.25 s that its successor had had later commits

- Found by: the tester of [the fix of takeovers](takeover_after_a_glimpse_of_the_successor.md). It is older than that fix.
- Showed: the successor restarted without its data directory. The old primary refused a takeover, and said to bring that back. The operator stopped the successor to do so. A plain `takeover` then lost 21 of 23 commits.
- Cause: what a caller said that it holds, or once held, was heeded only while it kept calling.
- Fix: a confirmed run remembers it, by the same rule as any other later version that it hears of.
- Test: `tests/faults/pair/takeover_forgets_a_successors_witness.py`.
