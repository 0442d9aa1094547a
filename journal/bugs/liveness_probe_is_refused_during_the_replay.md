# A liveness probe was refused during the replay

- **How it showed:** a supervisor killed each start, and the log said nothing. SIGTERM waited for the replay's end.
- **Cause:** the server was made only after the node had opened.
- **Fix:** a start that lasts a second opens the HTTP address, answers `/healthz`, and later hands the socket to the server. It logs every 5 s, and ends 3 s after a SIGTERM.
- **First try:** opening the address at once. 49 tests took an open HTTP port to mean that the node serves, as users' scripts may.
- **Test:** `tests/faults/surroundings/liveness_probe_is_refused_during_the_replay.py`.
