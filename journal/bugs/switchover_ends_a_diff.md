# A switchover ended a diff

- **Found by:** a check of these fixes.
- **How it showed:** exit 6, as the standby heard no primary yet.
- **Cause:** partly a regression. diff now reconnects by way of a standby, whose refusal was not waited out.
- **Fix:** it is given the same 10 s as `LOADING`.
- **Test:** `tests/faults/bulk/switchover_ends_a_diff.py`.
