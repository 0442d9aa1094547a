# An unfinished promotion needs `--force` after a start

- **Found by:** a check of the operator's tools.
- **Showed:** `promote` exited with 4 on a full disk, and the node was started as a primary, which was fenced. Every later `promote` exited with 6.
- **Cause:** A fenced primary began an edition of the list of followers like any other. That list was then the newest, and nobody had outlived its
  primary. The start also replaced the list's `synchronous`, and the node's saved name and address.
- **Fix:** A primary that is fenced as it starts, and has a list, leaves that file alone. It admits no follower, so there is nothing to record. No check
  of `promote` changed: it finds the list that it would have found without the start.
- **Test:** `tests/faults/promotion/unfinished_promotion_needs_force_after_a_start.py`, `tests/faults/pair/takeover_on_a_full_disk_needs_force.py`, `tests/faults/promotion/fenced_start_spoils_the_list_for_a_promotion.py`, `tests/faults/pair/standby_is_started_as_a_single_primary.py`.
  shows that `promote` still refuses while the only holder of a commit is silent.
