# One request with many floors stopped a pair

Found by the tester of whole followers and relays. One `CopyRequest` of 2 MB with 400,000 floors, from any whole follower's token, stopped all commits for over a minute.

**Cause.** The count had no bound, and `widened` called the linear `Floors::set` once for each span, on the fleet's loop. A change of slice did the same.

**Fix.** A list has at most 16,384 floors with keys of a key's length, and `Floors::set_all` changes any number in one pass. A search of the other frames found three more products, all now bounded:
the runs of one id in a `Report` (256 are compared), the addresses of a `Hello`, `Redirect` or list (256 count), and the hash table of `Prints`, whose keys the peer chose (now a tree). Texts are cut at 16 KiB.

**Test.** `tests/faults/transfers/one_request_with_many_floors_stops_a_pair.py`, and `Floors.*` and `FrameBounds.*`.
