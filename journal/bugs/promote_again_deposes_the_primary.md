# A second `promote` deposed the running primary

- Found by: a check of promotions and restores.
- Showed: exit 0 beside a running primary, whose 200 confirmed commits were then abandoned.
- Cause: until its first commit, a promoted directory skipped the survey, yet jumped anew.
- Fix: every `promote` asks the fleet. A jump that no commit has followed excuses nothing.
- Test: `tests/faults/promotion/promote_again_deposes_the_primary.py`, `tests/faults/pair/takeover_again_deposes_the_primary.py`.
