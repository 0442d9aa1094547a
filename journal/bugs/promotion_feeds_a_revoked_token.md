# A promoted follower fed a revoked token

- Found by: the tester of known bugs.
- Showed: The promoted follower was off during a revocation, and feeds that token new commits.
- Cause: `node/succession.cpp` asks for no hold in this case.
- Fix: Every promotion and every restore of a primary holds the tokens until `token confirm`. The rule that guessed when a list was current is deleted.
- Test: `tests/faults/grants/promotion_feeds_a_revoked_token.py`.
