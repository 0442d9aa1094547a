# A token's holder changed another follower's restore id

- **Found by:** the tester of known bugs.
- **Showed:** One report showed a ship that was off as `in_step`, and gave it a new restore id.
- **Cause:** Sources believed any report, and every whole follower is sent the ids.
- **Fix:** A report must carry [the follower's secret](../who-speaks-for-a-follower.md).
- **Test:** `tests/faults/history/token_holder_changes_another_followers_restore_id.py`, and `another_token_cannot_speak_after_a_restart.py` beside it.
