# A promoted node understated a paced lag (V1)

- Found by: a check of status and the fleet page.
- Showed: 15 s for a true 50, and version 0 for followers that held more.
- Cause: it took every follower that had been `in_step` for one that was current 10 s before the end, and showed the list's old version as a fact.
- Fix: a paced follower counts as behind, and any other as up to 10 s late besides. Such rows are `second_hand`, and are shown as bounds.
- Test: `tests/e2e/test_status.py`.
