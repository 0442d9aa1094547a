# A newcomer was redirected in a circle

- Found by: a check of followers and relays.
- Showed: 130 calls a second, and no data.
- Cause: a redirect in answer to a redirected dial was followed without any count.
- Fix: an address that has already redirected it is shunned, so the primary takes it. A chain ends after 32.
- Test: `tests/faults/fleet/newcomer_is_redirected_in_a_circle.py`.
