# APPEND to a large value

It ran at 0.03 of Valkey's rate on values of 1 MiB, the worst of all requests. Each one copied the value five times, logged it and had it hashed.

| Option | Outcome |
|---|---|
| Log the whole value | The first build: 412 a second, and 206 on the busy machine of the rows below. |
| Log the suffix, and copy the pages | Not built. A short log could take hours to replay. |
| Parts keep their births | Not built. That changes the hashes, and followers of 0.3.0 build a value with one birth. |
| Log the suffix, and share every full page under the new birth | Not built. A stored page would enter the new value unread. If it had rotted, no follower would have that value, and the old log that could rebuild it may be gone. |
| **The same, but copy a page that is stored** | Chosen: 17,600 a second with 48 clients on 100 values, in one run. On a quiet machine 29,800, which is 0.71 of Valkey's. |

A page without pointers has no birth in its own hash, and a value's full pages lie at multiples of their capacity whatever its size. So the result has the
hashes of a put, and only the log's format changed. An earlier note said that the cleaner and repairs forbid sharing across births. That was wrong: a segment's oldest
birth is only a lower bound, memory and segments are freed by generation, and a repair replaces a whole value.

Copying what is stored also bounds the replay. Each copy counts as unsaved, so it brings the next checkpoint nearer, and a replay copies no more than the commits did.

## What it costs

- The first append after a checkpoint copies the value, and the next checkpoint writes it whole. Appends spread over more large values than half the cache holds
  therefore still cost a value each.
- A replay now needs the stored value, as it needs a stored leaf. Two scripts in `tests/faults/damage` show that a follower mends both cases. Without any follower, rot in such a value
  cuts the log there.
- An append still lists every page of the value: 257 pointers for 1 MiB. Each pointer holds the birth, so the format requires that.
