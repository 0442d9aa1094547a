# The fleet page stated untruths

- Found by: the tester of the fleet page.
- Showed: A member's silence began again at a takeover. A waiting pair's followers were "Not connected". A frozen member's advice to take over stayed. A search kept a relay's filter, and matched a name's words anywhere. A small screen had no room for the table. Revoked ships were `absent`, and what a restart had forgotten was blank.
- Cause: Silence was counted from the term's start, `offline` was taken for no link, and rows did not say what was revoked. The rest were in the page's script and styles.
- Fix: Each is mended where it arose. Rows have `revoked`.
- Test: `tests/clients/test_browser.py`.
