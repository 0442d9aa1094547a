# Thin links

Once a ship's data takes 9 kbit/s, the protocol's own bytes decide what it pays. Figures are IP bytes both ways from
`tests/net/measure/thin_link.py`, one run each on a busy machine. The changes were measured together, not each alone.

| | 0.3.0 | Now |
|---|---:|---:|
| Idle, refused, unanswered at a pace of a minute, MB a month | 178, 2,745, 933 | 54, 27, 91 |
| 8 kbit/s of values at a pace of 10 s, kbit/s | 26.4 | 9.4 |
| Longest lag shown then, s | 11.8 | 11.6 |
| Leaving a dead relay at that pace, s | 7.2 | 12.2 |
| A link is used again after 70 s without packets, s | 2.3 | 2.4, by a new dial, which beats TCP's backed-off timer |
| 1 MB over `0.064/1500,loss:1,drop:45` | 7% after 300 s and 1.06 MB | 1.34 MB in 448 s |

## One file

Pieces go to `inbox`, and the source's window counts only what is still in memory. One body id always means the same packed
bytes, so an offset needs no hash. A source that restarts has lost its body, so chunks begin small on long links. Frames and
TLS records grow with what a link has carried, since a break wastes the one that it falls in. A narrow link no longer opens
15 side connections at each contact.

## The transfer, with a window

The sender overflows the queue by 0.6 to 1.1 times the body. The likely cost is what has arrived behind a gap at each reset;
that was not measured by itself. Limits on a lone connection, once the link has shown itself full:

| Times the size: plain, with both ends killed once | Queue of 1 s | Queue of 50 ms |
|---|---|---|
| None (kept) | 1.37, 1.56 | 1.34, 1.39 |
| The spread link's window | 1.22, 1.37 | Unfinished after 500 s, at 1.30 |
| What it carries and one packet | 1.23, 1.32 | Unfinished, at 0.98 |
| And three packets | 1.31, 1.36 | Unfinished, at 1.32 |

The second is the commit "Try the link's window on a lone narrow connection". A queue of one packet seems to need even
spacing rather than a window. 
## The transfer, with a pace

[`NarrowPace`](at-sea.md#the-pace) spaces the packets. A follower in a trickling body also acknowledges every 5 s and not every second, and on a
long link its hello leaves in the packet that ends the handshake: a queue of 50 ms dropped it otherwise, and a contact then began after 9 s for 4.

| Times the size | Queue of 1 s | Queue of 50 ms |
|---|---|---|
| 1 MB, before | 1.37 | 1.34, in 448 s |
| Paced | 1.23 | 1.21, 1.23, 1.26, 1.30, in 215 to 249 s |
| And fewer acknowledgements | 1.26 | 1.22, 1.23 |
| And the hello | | 1.20, 1.23, in 200 s |
| The same, with both ends killed once | 1.28 | **1.33, 1.36, 1.38** |
| 3 MB with both ends killed once, before the hello's change | | 1.28, 1.28 |

A trace of a run at 1.33 had, for 1,002 kB of body: 70 kB of headers and framing on its packets, 62 kB of bare acknowledgements, 57 kB of handshakes and reports, 12 kB sent
twice, and 124 kB that had to be sent anew after seven breaks. A break loses what is on its way or behind a gap, about 13 kB, and a source that restarts
loses the unfinished chunk of up to 70 kB. A follower that has just started also makes eight dials before the first is answered. The two restarts thus cost 100 to 150 kB whatever
the size, which is too much only for a small transfer.

## The budget's pace

The first rule had no state: the pace grew with the share of the month left over the share of the budget left. That spends
early, and in a modelled month it passed five minutes where about 100 s would have lasted. Now the pace doubles or halves by
what the last four paces really took. The follower's count was within 0.1% of the link's while following, 6% short when idle,
and 8 to 40% short on links that are reset or silent, where it cannot see what the source sent in vain.
It now adds the kernel's estimate of one round trip's bytes for each reset in mid-flow, and is from 7% short to 8% over. The worst
figure had another cause: without a budget, a crash forgot up to five minutes. What a source sends into a dead link is still unseen, a few kB for each outage.
