# One bad page stopped a follower of a full relay

Found by the tester of whole followers and relays. A ship below a relay with a full disk got no more steps once it had met a damaged page.

**Cause.** A damaged follower had to get a body first, and a relay can make none for a follower that is ahead of its own version.

**Fix.** A relay that is full, or whose version has stood for 10 s, goes on forwarding steps. The first try failed, since it withheld steps older than 4 s in the hope of a delta. Now it sends all that it has in memory. The ship asks again every 4 s, which holds it up for one. Its page is mended once the relay has room.

**Test.** `tests/faults/transfers/one_bad_page_stops_a_follower_of_a_full_relay.py`.
