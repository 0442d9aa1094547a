# The features of 0.4.0, timed on small and large inputs

The question was whether any new feature's time or memory grows faster than its job. The machine was overloaded and the data lay
in tmpfs, so figures are processor time unless marked as wall time, and say nothing of disks or links. Each is from one run, or the mean of
one run's requests. They show growth, and little finer than a factor of two.

## What was timed

Slices, beside 100,000 keys. Each column gives slices, prefixes in each, and bytes in a prefix. The last is at the limits.

| | 20 x 4 x 20 | 2,000 x 4 x 20 | 2,000 x 256 x 40 | 2,000 x 256 x 1,000 |
|---|---|---|---|---|
| `SLICE SET`, the last tenth | 0.2 ms | 0.7 ms | 1.7 ms | 8.4 ms |
| `TOKEN ISSUE`, the last tenth | 1.6 ms | 2.4 ms | 3.6 ms | 2.7 ms |
| `slice list`, node and command | 13 ms | 0.12 s | 1.0 s | 4.1 s |
| `token list`; `slice remove`, the node | 0.4; 1.0 ms | 2.8; 2.8 ms | 3.0; 3.9 ms | 3.1; 4.2 ms |
| `/v1/status`; `/metrics` | 0.2; 0.3 ms | 0.3; 0.3 ms | 0.4; 0.5 ms | 0.6; 0.2 ms |
| A slice's backup; its delta file | 3; 14 ms | 4; 27 ms | 6; 18 ms | 7; 38 ms |
| `--convert-to`, until it reads | 23 ms | 63 ms | 0.11 s | 0.20 s, holding part of the definitions |
| A whole backup; its restore | 5 MB; 0.1 s | 5.5 MB; 0.5 s | 47 MB; 1.1 s | about 1 GB; 12 s |
| The primary's start; its memory | 0.04 s; 18 MiB | 0.3 s; 21 MiB | 0.8 s; 114 MiB | 13 s; 1,052 MiB |
| The archive's point after one `SLICE SET` | 5 kB | 0.5 MB | 42 MB | not run |

While the last column was defined, 1,402 commits took 0.5 ms of wall time at the median, and 13 ms at most.

| Feature | Small | Large |
|---|---|---|
| The archiver's work for a point | 1.3 ms at 500 points | 6.2 ms and 20 MiB at 9,000; the node's stays at 2 ms |
| An archive of 9,087 points and 500,000 keys | | start 1.0 s; start and pruning to 402 points 1.0 s; `verify` 4.2 s; `restore --at` 1.7 to 2.0 s; metrics 0.1 ms |
| `diff --at --until`, 10 keys | 0.17 s among 20,000 | 5.8 s among 2,000,000 |
| The same, all keys, a tenth changed | 0.15 s | 6.8 s and 58 MiB |
| Its import, node and command | 23 ms for 1,791 records | 1.0 s for 179,991, and 1.2 s when repeated |
| Reloading users | 0.9 ms for 10 | 33 ms for 10,000; 35 ms for 250 with 256 prefixes each |
| A user with 256 prefixes | | `AUTH`, `GET`, `SET`, `RANGE`, `CHANGES` and an HTTP read under 0.1 ms; `KEYS *` 0.9 ms for its 2,560 of 500,000 keys |
| `KEYS` on 500,000 keys | 0.1 ms with a prefix | 18 to 31 ms with patterns of up to 4,096 stars, marks or bytes of classes |
| `MGET`; `MULTI` of `SET`; of `INCR` | 1.9; 3.0; 6.3 ms for 1,000 | 2.0; 1.6; 3.2 s for 1,000,000 |
| `WATCH`; `IFUNWRITTEN`; HTTP's `add` | 1.7; 1.8; 2.9 ms for 1,000 | 0.6; 1.0; 2.7 s for 1,000,000 |
| `STRLEN`, `GETRANGE`, `EXISTS`, `SETNX`, `SCAN` | under 0.1 ms on values of 100 bytes | the same on 16 MB |
| `followers`: start; memory; idle | 0.08 s; 8 MiB; 0.7% of a core for 2 regions | 1.2 s; 133 MiB; 14% for 40 |
| `status` of 40 addresses, wall time | 36 ms with 10 refusing | one `--timeout`, with 1 or with 20 silent |
| A pair's empty standby joins, both nodes | 0.24 s at 4 MB | 12 s and under 50 MiB each at 330 MB |
| `takeover`, wall time | 0.79 s at 4 MB | 0.79 s at 330 MB |
| `compact` | 0.15 s at 3 MB | 9.4 s and 31 MiB at 338 MB |

The 2,001st slice, a pattern of 4,097 bytes, a user's 257th prefix and a users file of 6 MB were each refused in about a millisecond or less.
A slice of 100,000 ranges took 0.1 s to refuse, and a `KEYS` past 100,000 keys in a transaction that writes took 5 ms.
The two limits on users were in no document, and the first one's error spoke of a slice. Both are mended.

## The worst gap: a transaction that deletes and reads ranges

A transaction that writes runs in the store's writer, so all other commits wait for it. Each `RANGE`, `SCAN` or `KEYS` in it first
subtracted every range erased so far from its own, and then stepped over every key deleted so far. Neither counted towards its limit of
100,000 keys. The first timings missed this, since they mixed deletes with `GET`, and ranges with `SET`. Reading `Decision::walk` found it.

Each step is a delete and a `RANGE ... LIMIT 1`. Three figures are from alternating runs.

| Steps | Before | After |
|---|---|---|
| 500 with `DELRANGE` | 669, 662, 666 ms | 18, 20, 22 ms |
| 1,000 with `DELRANGE` | 3,107, 2,831, 3,045 ms | 33, 41, 34 ms |
| 4,000 with `DELRANGE` | 57.5 s | 0.17 s |
| 1,000 with `DEL` of the first key | 74, 67, 73 ms | 26, 27, 20 ms |
| 4,000 with `DEL` | 1.1 s | 0.08 s |
| 100,001 of either, which is refused | not run | 4.8 s and 2.0 s |

A walk now looks up only the next gap, and joins the erased keys and ranges that it passes into one gap. Counting the passed keys
towards the limit would have been less code, but would have refused a transaction that takes 450 entries from a queue. Widening the
erased ranges themselves would have made `IFUNWRITTEN` fail for a key that never existed. Neither was built.
The test counts pages and not time: for 3,000 steps the old code read 1,119,856, and the bound is 6,000.

## The archive in the node's log

Every operator's request was logged, so an archive added 8,640 lines a day. Leaving its request out would hide who copies the database.
`DELTA MAKE ... TRUST` is now logged once an hour for each user and host. That also covers `delta make --trust`.

## Left as it is

- `diff` on an archive rebuilds the whole database, however small the range: 10 keys cost nearly as much as 2,000,000.
- Each change to a slice puts all the definitions into the archive's next point. By the code, so does a revocation. Storing only the change needs a new format.
- A pattern can cost its length for each byte of a key. `*`, 500 `a`s and a `z` took 0.4 to 0.5 ms for each key of 1,000 `a`s. In a transaction that
  writes, 2,000 such keys held other commits for 0.9 s, so its limit would allow about 45 s.
- Named keys do not count towards that limit, so the transaction of 1,000,000 `INCR`s was accepted.
- One silent node makes `status` take the whole `--timeout`, by default a minute.
