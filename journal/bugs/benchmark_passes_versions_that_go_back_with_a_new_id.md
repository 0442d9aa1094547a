# The benchmark passed versions that went back under a new restore id

- **Found by** the tester of a large fleet.
- **Showed** as exit 0 after 1,700 steps back, in a run that restored nothing.
- **Cause:** the check excused any change of the id.
- **Fix:** no scenario restores a node that it reads, so the excuse is gone.
- **Test:** `checks/benchmark_passes_versions_that_go_back_with_a_new_id`, `LedgerTest.AStepBackwardIsWrong`.
