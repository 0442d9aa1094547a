# Bounding what clients can make the server hold

A value may be 16 MiB, a commit 64 MiB, and there may be 10,000 connections, so limits for each connection bound
nothing useful. One budget covers unfinished requests, outstanding commits and unsent replies. The first 8 KiB of each
buffer are free, so that small requests still work when it is spent.

## Refuse or wait

| When there is no room | Problem |
|---|---|
| Refuse at once | 64 honest clients with 16 MiB values get errors, although overload should only slow them. |
| Wait | Clients that each hold half a request deadlock. |
| **Claim the announced size, wait 2 s, then refuse** | Kept. The wait is longer while commits hold the memory, since that comes back by itself. |

An oversized value is refused when its length arrives, and the parser then skips the rest. Closing instead would reset
a client that is still writing, before it reads the error.

A connection whose replies are backed up takes no more requests, but goes on reading them into the budget: redis-py
writes a whole pipeline before it reads a reply, and both ends would otherwise block.

## What the count missed

I assumed that counting the buffers bounded the process. It did not, three times.

1. **Values were counted after they were read.** 200 clients that asked for a 2 MiB value and never read it grew the
   process by 209 MiB under a budget of 48, with 32 pool threads each loading one. The tree now reports a large
   value's size first, and long reads have 8 threads (5407079). The test's bound is 200 MiB.
2. **A busy connection kept its largest buffer for ever,** since buffers were freed only when idle. They now go at
   every periodic check, and at once when a quarter of the budget is in use (5407079).
3. **The allocator kept what was freed.** After the first large value, glibc raises its `mmap` threshold, and each
   thread's arena then holds on to such blocks.

For the third, one run did these in turn, with a 64 MB cache and the default budget of 512 MB: 5,000 connections;
2,000 of them ask for a 16 MiB value 20 times and never read; 64 commit 16 MiB at once; 16 send a `READ` of 4 million
keys; 8 post 120 MiB of JSON. Resident MiB:

| | After 5,000 connect | Deaf clients | After they close | Peak | At the end |
|---|---:|---:|---:|---:|---:|
| 928927d | 53 | 808 | 440 | 1,848 | 948 |
| **Fixed thresholds (63ffbb1), and requests claimed before they are copied (04d69bb)** | 37 | 537 | 34 | 792 | 144 |

The second ran under `prlimit --data=1400000000`. All 64 commits succeeded in both, and a small read and commit took
under 5 ms together while the deaf clients held the budget. The peak is still about 200 MB over budget plus cache:
the store's copies of a commit, the JSON parser's, and a request's list of arguments are not counted. The price is
page faults: a 16 MB value is read at 330 MB/s, and a 1 MB value at 770.
