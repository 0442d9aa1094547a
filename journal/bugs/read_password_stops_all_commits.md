# A read password stopped all commits

- **Found by:** the tester of clients.
- **How it showed:** 30,000 SCANs under a watch held commits for 12 s.
- **Cause:** a watch moved the reads into the writer, and reading a pattern was slow and not counted.
- **Fix:** such reads run beside commits, and the writer then only checks the watched keys, of which there may be 100,000.
- **Test:** `tests/faults/answers/read_password_stops_all_commits.py`.
