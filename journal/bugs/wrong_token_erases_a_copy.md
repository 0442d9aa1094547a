# A wrong token erased a follower's copy

- Found by: a review of slices.
- Showed: a follower that was started with another slice's token erased all that it had.
- Cause: the token alone was taken for the wish to change what it holds.
- Fix: it refuses to start, unless `--convert-to` names the token's slice. So the option does no harm if it stays in a file.
- Test: `test_a_wrong_token_erases_nothing` in `tests/e2e/test_slices.py`.
