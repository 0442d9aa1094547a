# A source's large frame aborted the relay below

- **Found by:** a check of limits.
- **How it showed:** SIGABRT in the honest relay.
- **Cause:** it joined two frames into one past the limit, which was an assertion.
- **Fix:** too large a message closes its link. No other assertion of the fleet, the group or the server tests what a
  peer sent.
- **Test:** `tests/faults/limits/a_sources_large_frame_aborts_the_relay_below.py`.
  `SendingTooLargeAMessageCostsOnlyTheLink` in `tests/net/link_test.cpp`.
