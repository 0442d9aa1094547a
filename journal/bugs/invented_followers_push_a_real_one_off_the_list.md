# Invented followers pushed a real one off the list

- **Found by:** reading the code.
- **How it showed:** after a token's holder had reported 40,000 followers, the primary's list lacked a ship at sea.
- **Cause:** the list holds 16,384, and dropped those that were away first, whoever had filled it.
- **Fix:** it drops from [the token and link that brought the most](../a-full-list.md).
- **Test:** `tests/faults/limits/invented_followers_push_a_real_one_off_the_list.py`, and `FullList` in `tests/fleet/list_room_test.cpp`.
