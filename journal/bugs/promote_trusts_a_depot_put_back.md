# `promote` trusted a depot that was put back from an old copy

- Found by: a check of promotions and restores.
- Showed: exit 0 without 200 commits of a newcomer that only the depot's lost list named.
- Cause: any answer under the listed id was word of it.
- Fix: a node tells the survey if its witness doubts its disk, which is a gap. A follower's `restore` of an old copy disowns that copy's list.
- Test: `tests/faults/pair/takeover_trusts_a_standby_put_back.py`, `tests/faults/pair/takeover_trusts_an_emptied_standby.py`.
