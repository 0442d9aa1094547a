# A reload took an expired certificate

- Showed: no client could connect, and the log said that all was well.
- Cause: only the key was checked.
- Fix: dates, purpose and chain are compared with those in use.
- Test: `tests/faults/surroundings/reload_takes_an_expired_certificate.py`.
