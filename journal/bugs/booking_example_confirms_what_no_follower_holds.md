# The booking example confirmed what no follower held

- **Found by:** a check of the clients.
- **Showed:** Under --sync-followers, a second run confirmed a booking that was never acknowledged. After a promotion the slot was sold again.
- **Cause:** It trusted a read, which does not wait for followers.
- **Fix:** It confirms with a commit that has only a condition. The manual's advice after UNKNOWN says so too.
- **Test:** `tests/faults/clients/booking_example_confirms_what_no_follower_holds.py`.
