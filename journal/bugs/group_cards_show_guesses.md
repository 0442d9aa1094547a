# A group's cards showed guesses (V4)

- Found by: a check of status and the fleet page.
- Showed: "synced 0" for a lost primary, old roles on a frozen one, and a dead standby like a live one.
- Cause: the cards had no state for what the node does not know.
- Fix: each of these is `unknown`.
- Test: `tests/clients/test_browser.py` and `tests/e2e/test_status.py`.
