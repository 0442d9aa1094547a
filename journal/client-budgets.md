# Clients that have left, and what they leave behind

## Bounding commits that wait

A connected client is slowed by not being read. One that resends and hangs up cannot be slowed, and its commit cannot
be recalled, since it is already in the log.

| Option | Why not, or what it gave |
|---|---|
| Keep the cap of 1,048,576 waiting commits, and deliver its TIMEOUT | A lone commit costs about 600 bytes, so the cap alone allows 600 MB whatever the budget. It stays as a second bound. |
| Refuse once the budget is spent | It refuses connected bulk loads, which must only be paused. |
| Refuse by the count of commits without a client | A killed import leaves 32,000 on a healthy node, for a tenth of a second. |
| That count, and only while a batch has waited 2 s (chosen) | 1.2 million resends grew a primary by 31 MB, where it was 1,900 MB. |

The server learns that a commit's bytes are free from a receipt that the commit carries. A second callback would have
had to be threaded through the single primary's pipeline and the group's applier, which free at different moments.
Batches of small commits carry none, which saves a wake-up under the usual load.

## Half-closed, or gone

TCP shows the same end for both until something is written, and a waiting client can be written nothing. An urgent
byte would tell them apart, but proxies may pass it on as data. So such a peer is served as if it were there, and is
taken for gone only when over half of the connections or of the budget is in use. Keep-alive probes find the rest.

A first try never closed one that waited for a version: each renewal of the wait, once a second, counted as progress.

## Descriptors

Adding up caps failed before, since the node's own needs grow with its cores and its transfers. The kernel always gives
out the lowest free descriptor, so closing any socket that gets one of the highest needs no count at all.
