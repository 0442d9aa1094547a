# A renamed depot stopped commits for good

- Found by: a check of the changes to promotions.
- Showed: with the only other follower at sea, no commit was acknowledged under the new name or the old. 0.2.0 passed.
- Cause: the rule for clones made it a newcomer, and forgot the name under which it had counted.
- Fix: it counts again under that name, and the primary logs so. Under the new name it still waits for another follower: that is the price of the rule, since a clone sends the same frames.
- Test: `tests/faults/pair/renamed_standby_stops_commits.py`.
