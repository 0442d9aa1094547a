# A takeover showed old reports (V2)

- Found by: a check of status and the fleet page.
- Showed: a last contact of 1.5 min for a true 7 s.
- Cause: a standby ignored a list whose mark it had, though reports change no mark. A member also kept rows from its earlier term.
- Fix: it takes the newer reports, and drops its old rows as it takes over.
- Test: `tests/e2e/test_status.py`.
