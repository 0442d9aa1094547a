# CHANGES

## The problem

An application could not learn what had changed: finding one changed record among a million took a rescan of 201 MB. The
answer had to come from any node, for any earlier version, with nothing kept for the client. Births and stamps already give
that to followers, so `CHANGES` is the delta's walk with keys in place of "copy these cells".

## Deletes are gaps

The node no longer has the deleted keys, and the client cannot be asked for its own. So a delete is reported as the gap that it
left. Two things make most reported gaps idle, and neither can be helped without changing the hashed format:

- A put overwrites its cell's stamp, so it hides whether a delete had stamped the cell for its gap.
- Deleting a leaf's last cell stamps nothing. The gap after the last cell is suspect whenever the leaf is new.

One changed record therefore gives up to three operations, and `BLOCK` may wake for a change in a leaf that the range shares.

| Shape of a run of N new keys | Operations | |
|---|---:|---|
| A `DELRANGE` for each gap, so that no two operations overlap | 2N + 1 | Not built. Half of a first copy would be idle. |
| One `DELRANGE` over the run, and then its `PUT`s | N + 1 | Chosen. The order of operations now matters. |

A cell that was only restamped ends a run, or its value would have to be sent again.

## Blocked clients

| Who looks at the ranges | |
|---|---|
| Each client, as a waiter for the next version | Not built. The thread that syncs the log would make a thousand calls for each of thousands of versions a second. |
| Each event loop | Not built. A sweep would hold up the loop's reads, and could not wait for a disk. |
| One thread, as a single waiter | Chosen. It rests nine times as long as it has worked, so more clients cost only their own latency. |

A client's `since` moves on with each sweep that finds nothing, so a look costs two paths from the root however long it has waited.
[0.3.0's page](figures-of-0.3.0.md#other-requests-and-commands) has the figures.

A node that is behind `since` waits 2 s without `BLOCK`. HTTP's 5 s for `min_version` would race with clients' usual timeouts.
