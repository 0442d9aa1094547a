# Long ranges, large values, HTTP and the library

`bench requests` was run on `freight`, `uniform`, `long-keys` and `large-values`, and a small program timed the library.
All figures are single runs on a shared 32-core machine. The table has one driver for both commits, at 2,000 MB.

| | 47305ea | 399f863 | What it was |
|---|---:|---:|---|
| HTTP put of 16 MiB | 260 ms | 110 ms | nlohmann's lexer takes a byte at a time (a6018f1) |
| `READ` of 16 MiB | 37 ms | 15 ms | Page faults (20906f1), and one copy too many (6bc753e) |
| `PUT` of 16 MiB | 100 ms | 81 ms | Page faults, and a byte loop in the input buffer (2868099) |
| `RANGE` of everything | 211 MB/s | 294 MB/s | A fresh buffer for each reply (f674075, e0bfaed) |
| `RANGE` of 10 keys | 0.084 ms | 0.022 ms | Not isolated. Single requests vary that much with the core they wake on. |

The older published figures, 135 MB/s and 139 and 68 ms, included the driver's own copies of each reply and value.

**Huge pages through `operator new`.** A large value passes through several buffers in different layers. One `madvise` for every
allocation of 4 MiB or more covers them all. glibc has a tunable for this, but reads it only from the environment.

**Boost.JSON, not simdjson.** simdjson is already a dependency, but indexes the whole body first, with up to four bytes for
each byte. A 128 MiB body would then not fit the clients' budget. Boost's parser streams.

**Library commits from 64 threads** ran at 1,500 to 7,800 a second, no more than one thread's 8,000: each made its own
sync. I first fixed the log's sync (f9c9c2e), which changed nothing, because the threads queued at the lock before it.
With one thread syncing for all (962ed04) they ran at 13,300. [library-commits.md](library-commits.md) has the next step.

## Left alone

- One scan is serial: the server reads and hashes (61% of the time), sends (16%), and then the client parses. The library
  scans at 830 MB/s. RESP needs the count of a reply first, so overlapping them would need a guess at the next request.
  Sixteen clients scanned 2,600 MB/s together.
- `backup`, `restore` and `verify` run at 200 to 900 MB/s on the shapes tried, and were not changed.
