# A waiting pair's primary said `serving`

- Found by: the tester of the safety of groups.
- Showed: It refused commits in a state that is defined as taking them.
- Cause: The state went by the role alone.
- Fix: A primary that refuses commits is `waiting`, until it stands back and is `offline`.
- Test: `tests/faults/members/waiting_pairs_primary_says_serving.py`.
