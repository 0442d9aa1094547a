# A second reading: cheaper checkpoints and admission

By a reader who wrote neither. All verdicts are model-labelled. No loss, wrong answer, crash or lasting full disk was found.

## What held

A build had four more checks: a cached record has its segment's present salt, a cached parent has the hash that is asked for,
a chain's note agrees with the cached patches, and a cached parent flattens to the bytes of its records. None failed.

| Run | Size |
|---|---|
| Simulated, with those checks, from seed 7,400,000 | 1,500 `store`, 150 `cluster`, 100 `group` and 60 `ships` |
| A real primary and follower, six times, four of them with the checks | Caches of 1 to 8 MiB, disks of 26 to 150 MiB, 280,000 commits, 46 kills, 18 disks filled or nearly so, 62 runs of `verify` |

Five connections pipelined commits of 1 to 3,000 keys, each with a condition on the one before, and resent them by ID. Both nodes ended equal to a model.
One run changed between this build and 0.5.0 at its starts, and compacted. One began with 0.1.0's bare pages.

Repairs and resumed staging were read, and had no real run of their own. No real run had a group, a power loss or a slow disk.

## What differs from 0.5.0

A primary had a million keys, 32 MiB of cache and three cores of a busy machine. Each figure is of one run, beside one light client.

| | 0.5.0 | Now |
|---|---:|---:|
| A closed connection's `SET`, behind two wide commits, lands after a new connection's | 0 of 5 | 5 of 5 |
| 200 connections, 10 commits of 100 keys each: peak MiB; seconds; the light client's longest wait | 231; 5.8; 6.1 | 95; 7.6; 1.0 |
| 60 connections, one commit of 2,000 keys | 222; 3.8; 3.8 | 249; 5.6; 0.14 |
| 6 connections, two commits of 12,000 keys | 182; 4.9; 3.6 | 270; 6.4; 0.36 |

The first breaks no written promise, and `import` guards itself by IDs. But a program that gives up on a write, reconnects and writes the key again can now end with the older value, so the protocol's page says so.
The last is 238 MiB beyond the cache. The likely cause is the pinned pages and the copies for trying edits.
