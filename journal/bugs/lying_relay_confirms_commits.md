# A holder of a token confirms what it does not hold

- Found by: the manual, which admitted it.
- Showed: a commit that no follower had was acknowledged.
- Cause: a confirmation is a claim about a disk that the primary cannot see.
- Fix: none is possible. A key for each follower would stop a relay from speaking for others, but a token can enrol any number of followers, and each can keep its data in memory. The frames are the same as those of honest followers.
- Closed in 0.4.0: followers confirm nothing, and [a vote belongs to a process](../a-vote-belongs-to-a-process.md).
- Test: `tests/faults/pair/lying_relay_confirms_commits.py`.
