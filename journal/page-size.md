# 4, 8 or 16 KiB

## The problem

Pages are now compressed and patched, and deltas carry cells. So the old reasons for small pages might be gone, and larger ones should
compress better and need fewer pointers. The size is part of the hashed tree, so an existing database can never change it. The question
is only what `init` should choose.

## Options

`init --page-size`, at a89ca45, on a virtual machine with 8 AMD EPYC cores and its files in memory. The data is `freight` at 500 MB with the default cache, unless
the row says otherwise. Single figures are single runs.

| | 4 KiB | 8 KiB | 16 KiB |
|---|---:|---:|---:|
| Steps (`live --seconds 15`), Mbit/s | 1.78 | 1.74 | 1.71 |
| Follower's cores | 0.19 | 0.21 | 0.24 |
| Follower's directory, MB | 103 | 97 | 91 |
| Follower's peak memory, MB | 212 | 253 | 325 |
| A shift's catch-up, MB | 7.2 to 7.7 | 7.7, 7.8 | 4.7, 4.7 |
| Thousands of commits/s | 145 to 148 | 126, 128 | 102, 117 |
| `uniform`: steps, Mbit/s | 13.9 | 13.9 | 13.9 |
| `uniform`: follower's cores | 0.58 | 0.84 | 1.43 |
| `uniform`: follower's writes, MB/s | 13 | 44 | 100 |
| `uniform`: lag p99, ms | 78 | 400 | 1,099 |

The catch-up's bytes include the commits made meanwhile. Both runs at 16 KiB ended within 1.8 s, and the others took about 4. Two runs at 4 KiB
[with another allocator](allocators.md) also ended that early, with 4.8 and 5.0 MB, so that row shows no real gain.

`field --size-mb 1000 --follow 0.5`, while following, with a cache of 40 MB:

| | 4 KiB | 8 KiB | 16 KiB |
|---|---:|---:|---:|
| Lag p99, s | 0.42 | 6.0, and growing | 15, and growing |
| Follower's cores | 1.09 | 1.60 | 1.70 |
| Follower's writes, MB/s | 10 | 46 | 46 |
| Follower's reads a second | 505 | 644 | 549 |
| Primary's pages, MB/s | 4.9 | 7.7 | 14.6 |
| Back in step after a shift | 5.6 s | Not in 120 s | Not in 120 s |
| Follower's directory at the end, of the keys and values | 0.34 | 1.54 | 0.98 |

## Decision

4 KiB stays. Larger pages save 6 and 12% of the room and at most 4% of a step, and lose everywhere else.

The guess that patches make the size unimportant was wrong. They shrink what is stored, but a changed page is still whole in memory until it is saved, and is
copied and hashed whole. So the same cache holds half as many changed pages, and checkpoints come more often and merge fewer changes.

This field case is harsher than the real one, since its cache is small and its rate of commits is the same. The larger sizes were not tried at 12 GB,
nor with large values, and no constant was tuned for them.
