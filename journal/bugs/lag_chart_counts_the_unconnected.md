# The lag chart counted the wrong nodes (V5)

- Found by: a check of status and the fleet page.
- Showed: the node itself and offline followers were "connected followers".
- Cause: only absent rows were left out.
- Fix: so are those.
- Test: `tests/e2e/test_status.py`.
