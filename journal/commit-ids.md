# Commit IDs

## The problem

0.1.0 kept a million IDs, each with its version. Three wrong answers followed, all reproduced at dc0b825: an ID reused for
other operations was acknowledged and dropped; a resend after 67 s at 15,000 commits/s applied twice; and so did one across a
promotion. The target was 15 minutes at that rate, 13.5 million IDs, in 256 MB: under 19 bytes each, index included, with a
checksum of the operations added.

## The window

Only the last row was built. The others are arithmetic.

| Layout | Bytes an ID | Why not |
|---|---:|---|
| 0.1.0's ring and hash set, with a checksum | 28 + 6 | 460 MB |
| The same with a 64-bit ID and a short version | 14 + 6 | 270 MB, and a false match about every three years at full rate |
| Sorted generations of a million | 16 | Fourteen searches for each new ID, and a sort under the write lock and at each start |
| A small ring for each bucket | 15, plus a fifth for uneven buckets | The window's length becomes a matter of chance |
| **One ring with hash chains, as in zlib** | 16 + 1.3 | Chosen |

A slot has 64 bits of the ID, 32 of checksum, a 24-bit link to the bucket's previous slot, a 6-bit step from the previous
version and a kind. The bucket implies 22 more bits of the ID. At 15,000 commits/s a false match is due once in 12 million
years, and it gives `IDREUSED` unless the checksum matches too. Nothing is ever unlinked: a chain ends where it leaves the ring.
The stored slot is the same 16 bytes with the bucket in place of the link, so a start is one sequential read.

The checksum is CRC32C, which guards against mistakes and not against a client that forges. Such a client has the password and
can write anything. Replay computes it from the logged operations, so the log grew by nothing.

## Measured

One primary on a busy machine, sent 17 million commits of one small `PUT`, each with an ID, over one pipelined connection. Memory is
the process's peak less the 20 MB that the same commits take without IDs.

| | 45c2c0c | 05f201c |
|---|---:|---:|
| Peak memory, with the window full, over 90 s at 15,000 commits/s | not run | 243 MB |
| Peak memory at 200,000 to 500,000 commits/s | 457 MB | 281 MB |
| Serves after a stop | 2.5 s | 0.8 s |
| Serves after a kill, with the system's cache and without | 6.2, 7.3 s | 0.7, 1.0 s |

I had counted only the window. A checkpoint came after 128 MiB of log, which is four million such commits, whose unsaved slots were
held up to three times and replayed at the start. Now 5 MiB of them make a checkpoint due. The second commit also prefetches the
buckets while loading, which is what the row for a stop shows, along with a change in the machine's load.

## SINCE

The store keeps one number: the version from which it holds every ID. Dropping a slot, damage, a tree from another node and
any jump of the version raise it. Because a jump does, no abandoned version lies between it and the tip, and the store needs no
lineage. A `SINCE` of the very version at which history forked could be allowed for successes, but the old primary's conflicts
at that version are gone, so it is `UNKNOWN` too.

A commit is sent before the version that it makes, but a conflict happens at a version that its sender may have seen. So
dropping a conflict at version V raises the number to V + 1. A client that spins on a lock in an otherwise idle database would
in time push it past the tip, and every `SINCE` would fail for good. The store then makes one empty commit.

## Conflicts are remembered only with SINCE

Remembering all was the first plan. But 0.1.0's own example sends the same ID and operations at each try for a slot, and its
error says to try again. Such a program would be told `CONFLICT` until 13.6 million other IDs had passed. A remembered conflict
costs a log record and a sync, where a plain one costs neither.

A delayed copy and a deliberate retry are the same bytes, and need opposite answers. The age of the connection would tell them apart only for
clients without a pool. `SINCE` is how a client says which it means.

## Promotions

See [ids-across-a-promotion.md](ids-across-a-promotion.md).
