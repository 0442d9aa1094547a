# Short runs made each start longer

- **How it showed:** a node that was killed within 20 s of each start replayed the logs of all those runs.
- **Cause:** each start reset the checkpoint's timer.
- **Fix:** a start that has replayed anything begins a checkpoint at once, beside its clients. Waiting for it would make every start after a crash longer. So a run that is shorter than one checkpoint still adds its log, up to the log's limit.
- **Test:** `tests/faults/surroundings/short_runs_make_each_start_longer.py`.
