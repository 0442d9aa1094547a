# A paced follower said `in_step` for two paces

- **Found by** the tester of "recorded histories".
- **How it showed:** With a pace of 10 s it said so at a lag of 21.8 s.
- **Cause:** The time that it may be quiet was added to its pace.
- **Fix:** Only the pace counts.
- **Test:** `tests/faults/links/paced_follower_says_in_step_for_two_paces.py`.
