# `token list` calls a removed slice's token valid

- **Found by:** the tester of clients.
- **Showed:** After `slice remove` and a promotion, `token list` gave that token as valid, with no slice. The ship was not fed. A random run showed it in groups too, in 3 of 37 removals.
- **Cause:** A recalled row gets its slice only from the list of issued tokens, which followers never get. `Root::tokens` takes a row with no slice for one of the whole database.
- **The same mistake elsewhere:** A row had only its slice's name, so a removed slice passed for a later one of that name. A recalled row took the first issued token of its name, whichever slice that was for.
  A follower that came back with another token changed no revision of the list, so the other nodes kept the old one.
- **Fix:** Reports carry the slice's id, and the list has each follower's slice, in the file, on links and between members. A token's state is `unknown` if the primary has neither that slice nor its removal,
  or if the list has passed through 0.4.0 and nothing else proves the slice.
- **Not chosen:** Sending the issued tokens to followers. They would still not say which token of a name a follower has. Putting the slice into the token's name would have needed no new field, but 0.4.0 would show it.
- **Cost:** Three bytes for each whole follower in the list, and about ten and the name for a ship. One to ten bytes in each report. `TOKEN LIST` has a fourth state.
- **Test:** `token_list_calls_a_removed_slices_token_valid.py` and `token_list_tells_a_slice_from_its_namesake.py` in `tests/faults/grants`, which both fail on a7c2afe6, and `tests/golden/test_listed_slices.py`.
