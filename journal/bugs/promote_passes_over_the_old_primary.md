# `promote` passed over a running node with no signed version

- Found by: a check of promotions and restores.
- Showed: exit 0 beside the old primary, which ran as a follower or was fenced, and held 200 later commits.
- Cause: an answer with no position was read as holding nothing, and a primary's refusal as silence.
- Fix: a relay tells a survey the furthest point that it holds or has shown, signed or not. A primary that refuses is still running.
- Test: `tests/faults/promotion/promote_passes_over_the_old_primary.py`, `tests/faults/pair/takeover_passes_over_the_old_primary.py`.
