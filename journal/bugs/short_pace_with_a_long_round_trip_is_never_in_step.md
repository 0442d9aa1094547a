# A short pace with a long round trip is never in step

- **Found by:** the tester of the fix to frozen followers, which caused it.
- **Showed:** With `--pace 1500ms` and a round trip of 2.1 s, every answer was `catching_up`, at a lag of 2.1 s.
- **Cause:** Such a follower now checks with the primary before it says `in_step`, and gives that 2 s, whatever its pace.
- **Fix:** The check gets 2 s plus the pace, as the lag does. The server's own limit on the wait follows that. Left at 2.5 s, it would have ended the wait first, with an `in_step` that nothing had confirmed.
- **Cost:** Over such a link, an answer can take up to 4 s, or 5.5 s if the disk hangs. A link with a short round trip that fails still ends the wait after 1.5 s, as `offline`.
- **Left:** A relay checks whatever its pace, and waits at most 4 s. With a longer round trip it says `catching_up`, which is how it appears to its followers anyway.
- **Test:** `tests/faults/links/short_pace_with_a_long_round_trip_is_never_in_step.py`, and `AskedForStatus.AShortPaceAllowsALongerRoundTripButHidesNoFreeze`.
