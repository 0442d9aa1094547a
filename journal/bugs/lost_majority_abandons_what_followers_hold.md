# Lost majority abandons what followers hold

- **Found by:** a check of the group.
- **Showed:** After `restore --force` on a survivor that had been down, 100 commits that a running follower held were abandoned.
- **Cause:** `--force` skipped the survey of the fleet.
- **Fix:** A member's restore asks its followers, and for 3 s takes calls from those that it does not know. It first catches up with one that has more than its entries. It stays a member meanwhile, marked as `copying`.
- **Test:** `tests/faults/group/lost_majority_abandons_what_followers_hold.py`.
