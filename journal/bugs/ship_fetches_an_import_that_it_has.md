# A ship fetched an import that it had

Found by the tester of whole followers and relays. It lacked 20 kB, returned just after a depot that lacked 40 MB, and was sent those.

**Cause.** Joining a body went by numbers of commits alone, and a bulk load has few.

**Fix.** A floor is shared only once a survey has confirmed its cost in bytes. See [surveys](../surveys.md).

**Test.** `tests/faults/transfers/ship_fetches_an_import_that_it_has.py`, and `Fleet.NoFollowerSharesALoadThatItHasWhoeverReturnsFirst`.
