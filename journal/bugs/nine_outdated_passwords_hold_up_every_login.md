# Nine outdated passwords held up every login

- **Found by:** the tester of the guards.
- **How it showed:** 360 repeats took 31 s.
- **Cause:** eight wrong passwords were remembered for each address, and only for a moment.
- **Fix:** the node remembers at least the last 16,384, each with its address.
- **Test:** `tests/faults/answers/nine_outdated_passwords_hold_up_every_login.py`.
