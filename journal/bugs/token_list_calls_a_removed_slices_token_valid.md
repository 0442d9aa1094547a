# `token list` calls a removed slice's token valid

- **Found by:** the tester of clients.
- **Showed:** After `slice remove` and a promotion, `token list` gave that token as valid, with no slice. The ship was not fed. A random run showed it in groups too, in 3 of 37 removals.
- **Cause:** A recalled row gets its slice only from the list of issued tokens, which followers never get. `Root::tokens` takes a row with no slice for one of the whole database.
- **Fix:** None yet, for lack of time.
- **Test:** `tests/faults/grants/token_list_calls_a_removed_slices_token_valid.py`, which is expected to fail.
