# Promote blames the fleet for a full disk

- **Found by:** a check of the operator's tools, as a lead.
- **Showed:** `promote` exited with 6, and advised starting followers or `--force`.
- **Cause:** A catch-up that failed, for any reason, only left the directory behind its peer.
- **Fix:** If the node was `no_space` when its catch-up ended, the refusal says so and has exit code 4. A member's restore, which
  went on without the commits that it had no room to fetch, refuses likewise.
- **Test:** `tests/faults/full-disks/promote_blames_the_fleet_for_a_full_disk.py`, `tests/faults/pair/takeover_on_a_full_disk_needs_force.py`, `tests/faults/group/full_survivor_abandons_what_followers_hold.py`.
