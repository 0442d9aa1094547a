# What to send after a long body

## The problem

A catch-up body ends at the version of the moment when it began. In the standard case it is 17 MB, or 2.8 s on the link,
so the follower is still over 3 s behind when it has applied it. The logs of one run (b94c80f) showed the body applied
3.8 s after the link came back, and the follower in step only at 5.1 s.

## Options

| Option | Commit | In step after | On the link |
|---|---|---:|---:|
| Replay the live steps since, which are already encoded | 50ed114, b94c80f | 6.52 s, 5.08 s | 18.6, 18.3 MB |
| Send one more body, chosen just before the first has arrived | 189c17c | 3.78 s | 18.0 MB |

These are single runs of `tidemark bench catch-up` on a shared machine under other load.

I had expected the steps to be as good, since they cost the source nothing and are smaller for being encoded against old
values. But a follower applies live steps at only about twice the speed at which they are made: each rewrites the same hot
leaves and the pages above them. One body writes each page once.

So steps are replayed for up to 4 s after a reconnection, where a relay's whole subtree can use the same bytes, and for at
most 1 s after a body.

## When to choose the second target

What the socket has taken says nothing, since buffers on the way hold megabytes. The source goes by the follower's
acknowledgements, and begins the next body when what has not arrived would last a round trip and 300 ms. In the run above
the second body was begun 0.2 s before the first had arrived, and was encoded in 54 ms.

## What is left

Of the 3.78 s, 2.8 s are the body on the link and about 0.45 s are the redial, TCP, TLS and the hello. The rest is
applying the second body.
