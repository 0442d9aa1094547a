# With no list, `promote` skipped a silent peer

- Found by: a check of promotions and restores.
- Showed: exit 0, and the peer came back and abandoned 200 confirmed commits.
- Cause: a silent address in `--peers` was excused by a list that did not exist.
- Fix: every address in `--peers` must answer, unless the list has it or it is the primary's.
- Test: `tests/faults/pair/takeover_in_mid_upgrade.py`.
