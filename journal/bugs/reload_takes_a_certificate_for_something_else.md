# A reload took a certificate for another host or use

- Showed: no client could connect, and the log said that all was well.
- Cause: names and key usage were not checked.
- Fix: it must share a name with the one in use, and pass OpenSSL's check for a server.
- Test: `tests/faults/surroundings/reload_takes_a_certificate_for_something_else.py`.
