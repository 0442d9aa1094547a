# An empty follower had the best lag (V3)

- Found by: a check of status and the fleet page.
- Showed: 0 ms.
- Cause: a special case for version 0.
- Fix: its lag is the time since it started, and is shown as `unknown`.
- Test: `tests/e2e/test_status.py`.
