# The library's commits from many threads

**Problem.** With one thread syncing for all (962ed04), 64 threads made only 13,300 commits a second. Each still took the store's fair
lock to apply its own commit, and handing that lock over cost more than the commit.

Since 232b83c the first caller of a group applies and syncs the commits of all who have joined by its turn, and the next group fills
meanwhile. It needs no thread of its own. A group closes at 256 KiB, because no checkpoint can free memory in the middle of one.

`library_measure DIRECTORY` (c1b4129) commits one 100-byte value at a time, under 100,000 random keys, for 3 s. The same program was
linked with both builds. Three runs each, alternately, on an idle 32-core virtual machine:

| Threads | Each for itself (45542d2), thousands a second | **In groups** (232b83c, timed at c1b4129) |
|---:|---|---|
| 1 | 6.5, 6.1, 5.4 | 6.1, 5.6, 5.8 |
| 2 | 8.5, 8.2, 7.9 | 6.8, 6.6, 6.5 |
| 8 | 17.7, 15.3, 15.0 | 19.2, 17.8, 17.6 |
| 64 | 23.5, 20.8, 14.4 | 73.2, 50.8, 62.1 |
| 64: p99, ms | 9.3, 10.5, 16.3 | 1.4, 4.6, 1.8 |

**Two threads lost a fifth.** The likely reason is that one could apply and write its commit during the other's sync, and now waits for
its turn. That was not profiled. Groups stay, for three times the rate at 64 threads.

At first all the threads of a failed group rethrew one exception object, which ThreadSanitizer reported as a race on its freeing. Each
now gets a copy of the error (ccd5ff2).
