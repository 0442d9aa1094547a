# The rescue of a replaced file was refused

- Found by: a check of promotions and restores.
- Showed: `restore` exited 6 with a backup of the last version.
- Cause: damage to the data that was being thrown away counted as a loss.
- Fix: it does not if the primary's witness is sound, since that knows how far the log went. A jump that no commit followed is no loss either, so a restore that was killed late can be run again.
- Test: `tests/faults/promotion/rescue_procedure_is_refused.py`.
