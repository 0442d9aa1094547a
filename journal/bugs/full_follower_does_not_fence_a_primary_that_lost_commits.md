# A follower with a full disk fenced nobody

- Found by: a check of promotions and restores.
- Showed: a rolled-back primary listed the follower at a later version, and went on.
- Cause: the header travelled only as the base of a want, and a full follower wants nothing.
- Fix: a Hello without a base carries the header as evidence.
- Test: `tests/faults/promotion/full_follower_does_not_fence_a_primary_that_lost_commits.py`.
- Its control began to fail once a primary with a copied witness took the versions that its followers have. That is right, so the script now accepts a primary that has the last commit and goes on beyond it.
