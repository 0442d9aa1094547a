# A repeated `slice set` left its unused token dead, with no advice

- Found by: the tester of clients.
- Showed: A promotion loses a slice whose ship has never started. After the repeat, that ship is told only that the primary has not heard of its slice yet.
- Cause: The repeat draws a new id, and a token has no definition to bring the old one back.
- Fix: The refusal and the manual say to issue a new token. Feeding it by the name would be a guess: a token has no number that puts it before or after a removal, so a sold ship could get its successor's ranges.
- Test: `test_a_token_for_a_slice_that_was_lost_says_what_to_do`.
