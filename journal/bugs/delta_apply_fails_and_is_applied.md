# `delta apply` failed, and the file was applied

- Found by: a check of hung disks.
- Showed: exit 1 at `--timeout`, with no word that the outcome was open.
- Cause: silence was reported as for a read.
- Fix: the error says that the request may still take effect, as it does for `give-up`, `forget`, `switchover` and
  `group remove`.
- Test: `tests/faults/hung-disks/delta_apply_fails_and_is_applied.py`.
