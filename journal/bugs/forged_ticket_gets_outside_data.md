# A ship could ask for everything by USB disk

- Found by: a review of slices.
- Showed: `delta make` answered a ticket that a ship had rewritten with the whole database.
- Cause: nothing tied a ticket to a token, and only the option `--slice` checked it.
- Fix: a follower signs its ticket with its token. Once there has been a slice, an unsigned one needs `--trust`. Requiring
  `--slice` or a word for everything would have been shorter, but would trust a tired operator, and break every script.
- Test: `test_a_ticket_gets_no_more_than_its_token_may_have` in `tests/e2e/test_slices.py`.
