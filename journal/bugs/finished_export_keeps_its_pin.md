# A finished export kept its pin

- Found by: a reading of the code (N14).
- Showed: each export held old pages for two more minutes, so a series of them on a busy node could get `NOSPACE`.
- Cause: a pin is shared by all clients of a version, so nothing could end one.
- Fix: `AT version PIN ttl_ms HOLDER n` sets one holder's own time, which an export that is over sets to nothing. A
  short pin with renewals needs no new request, but breaks the promise that a killed export resumes within `--pin`.
- Test: `test_an_export_that_is_over_ends_its_pin` in `tests/e2e/test_data.py`.
