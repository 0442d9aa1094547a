# The manual left the round trip out of the margin for lost time

- **Found by:** the tester of [the check for lost time](resumed_follower_finds_that_its_clock_lost_time.md).
- **Showed:** With a round trip of 1.5 s, a ship lost 3 s three times and kept its restore id. With no delay it took three new ones. The manual said that a loss of over 2 s takes one.
- **Cause:** The follower counts from sending a question to the arrival of a later heartbeat, so that delays cannot make up a loss. The next answer starts the count again.
- **Fix:** Only to the text. [The manual](../../docs/internals/history.md#lost-time), the README and the changelog give the whole margin. A loss within it is still missed, as part of `resumed-unheard`.
- **Test:** None, since the program is unchanged.
