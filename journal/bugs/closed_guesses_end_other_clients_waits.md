# Closed guesses ended other clients' waits

- **Found by:** a check of the fix that keeps half-closed logins in line, which had caused it.
- **How it showed:** a guesser sent 200 wrong passwords a second and closed each connection. Half-closed clients on another address, logged in, got `TIMEOUT` early from `WAITVERSION`: 12 of 12.
- **Cause:** closed guesses wait for their turn until half of the connections are in use. That same mark ended the waits of every half-closed client.
- **Fix:** those guesses do not count towards the mark for other connections. They are still dropped at it themselves. A small cap on their line was not built, since it would drop honest half-closed logins sooner.
- **Test:** `tests/faults/limits/closed_guesses_end_other_clients_waits.py`.
