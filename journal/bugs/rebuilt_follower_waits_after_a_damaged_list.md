# A rebuilt follower does not count after the primary's list was damaged

- **Found by:** the simulator, cluster seed 4101076, and the second reader of the model's change for it.
- **Showed:** With `--sync-followers 1`, the primary lost `fleet`, and the only follower came back with its name and address but a new id. Commits waited for `forget`. 0.2.0 goes on.
- **Cause:** `fleet.ids` had no addresses, so the primary could not tell that follower from another machine of that name.
- **Fix:** It has names and addresses too. Replacing it by name alone [lost acknowledged commits](damaged_list_makes_a_newcomer_count.md), which is worse.
- **Test:** `tests/faults/pair/rebuilt_standby_waits_after_a_damaged_list.py`.
