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

## The transfer still misses 1.3

The sender overflows the queue by 0.6 to 1.1 times the body. The likely cost is what has arrived behind a gap at each reset;
that was not measured by itself. Limits on a lone connection, once the link has shown itself full:

| Times the size: plain, with both ends killed once | Queue of 1 s | Queue of 50 ms |
|---|---|---|
| None (kept) | 1.37, 1.56 | 1.34, 1.39 |
| The spread link's window | 1.22, 1.37 | Unfinished after 500 s, at 1.30 |
| What it carries and one packet | 1.23, 1.32 | Unfinished, at 0.98 |
| And three packets | 1.31, 1.36 | Unfinished, at 1.32 |

The second is the commit "Try the link's window on a lone narrow connection". A queue of one packet seems to need even
spacing rather than a window. That is the next thing to try.

## The budget's pace

The first rule had no state: the pace grew with the share of the month left over the share of the budget left. That spends
early, and in a modelled month it passed five minutes where about 100 s would have lasted. Now the pace doubles or halves by
what the last four paces really took. The follower's count was within 0.1% of the link's while following, 6% short when idle,
and 8 to 40% short on links that are reset or silent, where it cannot see what the source sent in vain.
