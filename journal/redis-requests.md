# Redis's requests

Five of 30 ordinary redis-py calls worked, and a counter with 16 writers made 150 updates a second through `IF`, since all but one of each round conflicted.

## Deciding in the writer

| Option | Outcome |
|---|---|
| The server reads, commits with `IF`, and tries again | One update for each sync, as before. Not built. |
| Each request becomes an operation in the log | Replay, standbys and the rebuilding of a lost page would each have to compute alike, for good. Not built. |
| **The writer decides, and logs the puts and erases** | Chosen. The log gains only the sent operations' checksum beside the ID of an `ADD`. |

The IDs have no room for a sum, so `COMMIT` with `ADD` answers with its version, and a transaction with an ID may not read.
A failed `ADD` is a conflict, which is remembered. As a plain error, a late copy of it could still have succeeded.

## WATCH

Stamps tell exactly when a key that is there was put. For an absent key they only tell that its gap changed, so a neighbour's write would abort.
A list of watched keys races with commits that are written and not yet synced, unless `WATCH` itself waits for the writer.
So `WATCH` only notes a version, and the writer keeps a fixed table of recent erases, which must agree with the gap's stamp.

Comparing a group's dry run with real commits found two mistakes. I first had replay forget the table, but a group's primary replays its own records, so
neighbours aborted again. Then a range delete that a dry run had left out as irrelevant was never noted, and a later watch missed it.

## Plain reads

`GET` has no room for a version, and a follower may be days behind, so there it needs `--plain-reads`. A pipeline that alternates `SET` and `GET`
would wait for a sync at each read, so short runs of reads go through the writer. That gain has not been measured.

## Beside Valkey

`tests/server/measure/beside_valkey.py`: 500,000 values of 100 bytes and 100 of 1 MiB, Valkey with `appendfsync always`, client and server on the same four
cores of a busy machine. Medians of three alternating runs. One client thread limits the pipelined rows, and rates that wait for a sync differed threefold between two sittings.

| Request | Clients x depth | Tidemark/s | Valkey/s |
|---|---|---:|---:|
| `GET` | 1 x 1 | 11,300 | 12,500 |
| `GET` | 50 x 1 | 63,600 | 90,700 |
| `GET` | 50 x 64 | 1,399,000 | 973,000 |
| `MGET` of 10 | 50 x 64 | 149,000 | 106,000 |
| `SCAN 0`, with one lock on the cursors | 50 x 64 | 635,000 | 909,000 |
| `KEYS` with a prefix; without | 1 x 1 | 10,000; 23 | 23; 15 |
| `GET` of 1 MiB in the pool; then on the loop | 1 x 1 | 639; 1,712 | 1,916; 2,092 |
| `GETRANGE` in 1 MiB, passing each part; then seeking | 50 x 64 | 849,000; 1,931,000 | 1,247,000; 1,179,000 |
| `SET` without options | 16 x 1 | 5,300 | 13,300 |
| `INCR` of one key | 16 x 1 | 11,900 | 22,100 |
| `INCR` of one key | 50 x 64 | 1,024,000 | 750,000 |
| `APPEND` to 1 MiB | 50 x 1 | 412 | 13,900 |

Small writes lose no more than a plain `SET` does, so that gap is the commit path's.

`APPEND` to a large value was the worst: [append.md](append.md).

## Again, on a quiet machine

At c0bf4fc6; [figures-of-0.4.0.md](figures-of-0.4.0.md#rediss-requests) has the table. **The earlier pipelined rows had measured the client,** whose one thread stops near a million a second. With eight client processes, reads
of small values run at 2.6 to 3.9 times Valkey's rate, and 2.1 to 3.6 times that with its I/O threads. The read path did not change, and takes twice Valkey's processor time.
On a machine with no idle core it therefore loses: 0.60 for `TTL`.

The targets were no request over a tenth slower, and pipelined reads and a contended counter twice as fast. These miss, against Valkey as it comes:

| Request | Ratio | Cause |
|---|---:|---|
| Writes of 1 or 16 clients | 0.69 to 0.72 | A lone write takes 0.50 ms against 0.34 to 0.36, and a plain `SET` loses as much as `INCR`. It waits for two syncs in turn, the log's and the witness's. |
| `INCR` of one key, 48 x 1 | 0.90 | Both servers give each client one update for each round of syncs, so twice the rate needs half the round. |
| `INCR` of one key, 48 x 64 | 1.18 | 4.7 µs of processor time against 1.5. In a profile on the busy machine, a fifth was the allocator, since each request is made on a loop and freed on another thread. I then took two of its four allocations out, and did not measure that alone. The next step is to decide a run of additions to one key together. |
| `APPEND` to 1 MiB | 0.62, and 0.71 at 48 x 1 | The syncs as above, and 14 to 38 µs more processor time than a small write, for the value's 257 pointers and its first copy. |
| `GET` of 1 MiB, 1 x 1 | 0.77 | 541 µs of processor time against 329. The profile has 12% in copying the pages into the reply, and 10% in finding and releasing 257 of them. |
| `SCAN 0`, 48 x 64 | 1.64 | 6.7 µs against 1.6, of which a third is the shared table of cursors and its locks. |
| `STRLEN` and `GETRANGE` of 100 large values, 48 x 64 | 1.45 and 1.81 | Not profiled in that state. Every loop reads the same few leaves, so I suspect their counts of holders. |

Against Valkey with threads, a `SETNX` that changes nothing also misses at 48 x 1, with 0.50: it passes through the writer. A lone one used to wake the sealer too, which was a fifth of its time; it is now level.
