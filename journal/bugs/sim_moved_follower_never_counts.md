# In the simulator, the only follower never counted after a restore

- **Found by:** the simulator, cluster seed 3001986 at cc45801.
- **Showed:** With `--sync-followers 1`, commits waited for ever after the primary was restored from an old copy.
- **Cause:** The model's operator never ran `forget`. The old list had the follower without an address. Since then that machine had been wiped and given one, so it was a newcomer that waited for its former id, as the manual and `state_reason` say. The first guess, an entry recalled from the notes, was wrong.
- **Tried in the product:** A namesake at any address replaces a follower that is away. The seed passed. But the primary sees the same if the namesake is a second machine, and an unforced promotion of the first then lost acknowledged commits (the model's 5 to 136). Not kept.
- **Fix:** If commits still wait after two minutes of calm, the model's operator forgets an absent id whose namesake is connected at another address. Commits must then work within 20 s. A rebuilt machine that is listed twice with one address gets no such help.
- **Likewise:** Seed 4101076. The only follower that counted lost its witness just after the primary had lost `fleet`, and its address with it. Replacing it by name alone is [a bug that was fixed](damaged_list_makes_a_newcomer_count.md). Addresses in `fleet.ids` would spare the operator there, for a change of format; not built.
- **Test:** `MovedNamesake.*` in `tests/sim/regression_test.cpp`. Both fail with the change that was tried.
