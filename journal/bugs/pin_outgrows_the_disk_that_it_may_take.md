# A pin outgrows the disk that it may take (a limit)

- **Found by:** the history checker.
- **How it showed:** under `--pin-mb 8`, a pin ends once 40 MB are overwritten.
- **Cause:** its version needs more disk than the operator allows, or than commits can spare.
- **Fix:** [none is possible](../pins-that-last.md#what-has-no-fix) without stopping commits or refusing every backup.
- **Test:** `tests/faults/limits/pin_outgrows_the_disk_that_it_may_take.py`, which checks what docs/guarantees.md still promises within this limit.
