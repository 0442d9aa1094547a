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

`APPEND` to a large value is the worst, and stays so. Logging only the suffix would let a short log take hours to replay, since each one still copies the value's pages.
Keeping those pages under a new birth would give the right hashes, but the store shares a page only with the same birth, and the cleaner and repairs go by births.
That is the next thing to try. Until then a batch ends after 16 MiB of computed values, which bounds its memory.
