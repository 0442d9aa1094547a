# Invented followers push a real one off the list (open)

- **Found by:** reading the code.
- **How it showed:** after a token's holder had reported 40,000 followers, the primary's list lacked a ship at sea.
- **Cause:** the list holds 16,384, and drops those that are away first.
- **Fix:** none is possible while followers share tokens. A relay with 16,384 real followers sends the same bytes as one that invents them, and a list without a bound would let it swell every node. Dropping the newest instead only moves the harm to real followers that join after the flood.
- **Test:** `tests/faults/limits/invented_followers_push_a_real_one_off_the_list.py`, expected to fail.
