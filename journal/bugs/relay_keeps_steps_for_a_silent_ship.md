# A relay kept steps in memory for a silent ship

Found by the tester of failures at scale. In a burst, a relay with the default cache went from 28 to 180 MiB beyond it.

**Cause.** Steps that a follower awaited stayed in memory up to an eighth of the cache, and were never filed.

**Fix.** Beyond 32 MiB they go to `spool/`, and at twice that they are dropped. A relay keeps at most 48 MiB of leaf patches, where it kept 96. Both grow with a cache of over 2 GiB. A follower that reads filed steps holds 256 KiB of them, where it held 1 MiB. The price is that a cold follower loses its patches sooner when it is late.

**Test.** `tests/faults/transfers/relay_keeps_steps_for_a_silent_ship.py`.
