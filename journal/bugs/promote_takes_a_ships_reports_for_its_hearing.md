# A ship that was heard passed for one that had heard

- Found by: a check of the changes to promotions.
- Showed: exit 0, and the old primary then acknowledged a commit through a ship whose downlink was held up.
- Cause: my wrong guess that a ship drops a silent relay within 1.5 s. It reports for 20 s.
- Fix: a report has the jump that the witness notes, and only that counts. A ship of 0.2.0 cannot say, so the guess still stands for it.
- Test: `tests/faults/pair/untold_ships_confirm_for_the_old_primary.py`.
