# A depot joined the delta of a bulk load

Found by the tester of failures at scale. It lacked a few kB, and was sent 40 MB.

**Cause.** Joining a body went by numbers of commits alone, and a bulk load has few.

**Fix.** A floor is shared only once a survey has confirmed its cost in bytes. See [surveys](../surveys.md).

**Test.** `tests/faults/transfers/depot_joins_the_delta_of_a_bulk_load.py`, and `Fleet.NoFollowerSharesALoadThatItHasWhoeverReturnsFirst`.
