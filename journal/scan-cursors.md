# SCAN's cursor

A scan of an ordered tree goes on from a key. But redis-py, redis-cli and phpredis parse the cursor as an integer, older
JavaScript clients as a double, and a pool sends each call on whichever connection is free. So a cursor has 53 bits, and a key up to 8,192.

| Option | Why not |
|---|---|
| The key as a decimal number of any length | Only Python could hold it. |
| The key's first six bytes | Keys under one prefix share far more, so the scan would never advance. |
| The path of child indexes | A split or a merge between two calls moves keys behind the cursor, which breaks Redis's one guarantee. |
| A pinned version and a position | An abandoned scan would hold disk, and the tree keeps no counts. |
| The key, kept by the connection | Fails with a pool. |
| **The key, kept by the server under a number** | Chosen. Only this one was built. |

The table is bounded, so it must forget. In one queue, a scan of 100,000 calls a second would push out a slow scan's cursor within a second.
So a cursor that has been used moves to a second queue, where it only serves a repeated call. Only abandoned scans press on the first.

An unknown cursor could be an error. It starts the scan again instead: Redis accepts any number, its contract allows repeats and
forbids gaps, and a stock iterator then survives a restart or a takeover. The cost is that a scan which pauses while 60,000
others are abandoned starts over without being told, and would never end if that happened at every call. Numbers start at random, so one of an earlier run is unknown.

The first version had one lock. With 50 clients pipelining `SCAN 0` on four cores it made 635,000 calls a second to Valkey's 909,000, at 3.1 us of processor each.
It now has 16 shards, whose gain has not been measured.
