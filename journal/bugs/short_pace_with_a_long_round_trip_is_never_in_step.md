# A short pace with a long round trip is never in step

- **Found by:** the tester of the fix to frozen followers, which caused it.
- **Showed:** With `--pace 1500ms` and a round trip of 2.1 s, every answer was `catching_up`, at a lag of 2.1 s.
- **Cause:** Such a follower now checks with the primary before it says `in_step`, and gives that 2 s, whatever its pace.
- **Fix:** None was tried; it is the known issue `slow-check`. It errs on the safe side, where the bug before it did not. A longer wait would pass the 4 s that callers of `STATUS` are told to allow.
- **Test:** `tests/faults/links/short_pace_with_a_long_round_trip_is_never_in_step.py`, expected to fail.
