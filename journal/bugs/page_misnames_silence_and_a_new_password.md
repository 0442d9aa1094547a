# The page misnamed silence and a new password (V6)

- Found by: a check of status and the fleet page.
- Showed: `loading` for a frozen follower, and "has not answered" after a change of password.
- Cause: `silent` replaced only `catching_up`. A browser holds a refused request back while it asks for a password, so the page sees no 401, which the first fix relied on.
- Fix: `silent` replaces any state. When a small request is late, the page sends one without a password, and a prompt 401 shows that the node is up.
- Test: `tests/clients/test_browser.py`.
