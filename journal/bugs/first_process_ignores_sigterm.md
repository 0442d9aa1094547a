# Tools ignored SIGTERM as process 1

- **How it showed:** in a container, `status`, `backup`, `export`, `import` and `switchover` ran on.
- **Cause:** Linux drops a signal to process 1 unless that handles or blocks it. Only the servers did.
- **Fix:** as process 1, both programs exit with 128 plus the signal's number.
- **Test:** `tests/faults/surroundings/first_process_ignores_sigterm.py`.
