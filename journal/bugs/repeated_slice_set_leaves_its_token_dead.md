# A repeated `slice set` left its unused token dead, with no advice

- Found by: the tester of clients.
- Showed: A promotion loses a slice whose ship has never started. After the repeat, that ship is told only that the primary has not heard of its slice yet.
- Cause: The repeat draws a new id, and a token has no definition to bring the old one back.
- Fix: The refusal and the manual say to issue a new token. Feeding it by the name would be a guess: a token has no number that puts it before or after a removal, so a sold ship could get its successor's ranges.
- Test: `test_a_token_for_a_slice_that_was_lost_says_what_to_do`, and `tests/faults/grants/repeated_slice_set_leaves_its_token_dead.py`, which follows the manual after a promotion. The finder's script demands that the old token be fed, and so still says WRONG.
- Also seen by: `simulate slices --seed 1439` near 171a6beb. The successor lost power 2 ms after its first snapshot, and was promoted without the slice. The next `slice set` drew a new id. The simulated operator issues no new token, so such a seed fails although the product does as its manual says.
