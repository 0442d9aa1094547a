# A fed ship below an old relay showed as revoked

- **Found by:** the tester of the fix to `token list`, which caused it.
- **Showed:** A slice was removed and its name used again, for a ship below a relay of 0.4.0. After a promotion, half of such ships showed as revoked, and their tokens as `slice_removed`.
- **Cause:** A follower whose slice is unknown was passed over if its row existed. That was meant for issued tokens, but the retired ship could have made the row.
- **Fix:** Only an issued token's row counts.
- **Cost:** None.
- **Test:** `tests/faults/grants/fed_ship_below_an_old_relay_shows_as_revoked.py`.
