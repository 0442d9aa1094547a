# rescue_is_refused_after_a_failed_commit

- **Finder:** the tester of the operator's tools
- **Kind:** promise (minor: nothing is lost)
- **Promise:** O27; operations: A file deleted under a running node.
- **How it shows:** `data` is replaced while a client commits. The manual's rescue (backup, stop, `restore --from`) exits 6: "this node has had version N+1". That is the commit that failed, and was never shown. It was the same, once each, for a replaced log, `primary.key` and witness. In those, a plain start worked, except for the witness; `--force` was not tried. It does not show if the replacing file is so old that the store cannot open. `promotion/rescue_procedure_is_refused` covers only another cause.
- **Cause** (by reading; paths are below `src/`)**:** The failed commit is in the log, but not in the backup. `plan_keeping` (replica/offline/restore.cpp) puts the replayed version `held_` into `had`, though the witness need not name it.
- **Runs:** At 55fdac45. 3 of 3 fail; control 2 of 2 pass.
- **Fix:** If the witness names the backup's version, and the store is sound and only adds later commits, the restore keeps the store, as a plain start would. Dropping those commits was rejected: a witness that was rolled back unnoticed would then lose acknowledged ones. The failed node cannot note them either, since it writes nothing more. A store that replays them and is damaged elsewhere still needs `--force`.
- **Test:** `tests/faults/tools/rescue_is_refused_after_a_failed_commit.py`.
