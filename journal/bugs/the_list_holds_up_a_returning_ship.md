# The list of followers held up a returning ship

- **Found by:** a simulated convoy of 1,200, with ships at 10 kB/s.
- **How it showed:** one ship went from relay to relay, and got no data from any.
- **Cause:** each relay first sent 25 kB of changes to the list, which took longer than the ship waits for data.
- **Fix:** a follower that is far behind gets the changes once it has caught up, or after 20 s.
- **Test:** `AShipsDataComesBeforeTheChangesToTheList` in `tests/fleet/copy_test.cpp`.
