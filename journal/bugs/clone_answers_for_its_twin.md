# A clone answered a promotion for its twin

- Found by: the manual, which admitted it.
- Showed: exit 0, and a commit that only the twin had confirmed was lost.
- Cause: the list and the survey went by id alone.
- Fix: they also go by name; see ../who-must-answer.md.
- Test: `tests/faults/pair/clone_answers_for_its_twin.py`, `tests/faults/pair/clones_take_turns_unseen_by_the_standby.py`.
