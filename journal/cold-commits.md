# Reads that the writer waited for

## The problem

The loaders read each key's leaf before its commit reaches the writer. A reading of the editor showed two kinds of read that they missed: the
siblings of a leaf that overflows or thins out, and the pages above the leaves of an erased range. The writer is one thread, so
each held up every commit.

The figures are from a virtual machine with 8 AMD EPYC cores, whose disk answers quickly. A slower disk should gain more, and was not tried.

## Siblings

5,000 scattered inserts, 500 at a time, into 2.5 GB of full leaves, after a start with nothing cached:

| Option | Inserts/s | Thousands of commits/s with all in memory |
|---|---|---|
| As it was | 4,734, 5,255, 6,085 | 146, 146, 152, 137 |
| The loaders also read both siblings, if the leaf is likely to need one (c165530) | 11,112, 7,220, 11,200 | 137, 141, 147, 134 |
| Always read the siblings | Not built: three times the reads for an overwrite | |

I had expected the search in the leaf to be free, since it runs on a network thread. It cost 4%. So **siblings are looked at only for 1,000 entries after a cold leaf** (509e348).
That was timed at 3 GB when the host had become busy. It kept the gain, with 6,705 to 11,206 inserts/s against 6,614 to 9,707. In memory it was faster in all five
pairs, but the runs ranged from 47,000 to 129,000, so they do not show by how much.

A group's members and a replay have no loaders. They read siblings in their own pass over a record (4fa994f), which a test counts and nothing has timed.

## Erased ranges

Dropping a subtree now asks for the next pages, in a window that grows while children keep being dropped. In the test, the reads that nobody had asked for
fell from 837 to 106, of about 850.

**It gained no time on that disk.** Erasing 164 MB cold took a median of 70 ms without it, and 72 and 94 in two series with it, among six runs each that ranged from
37 to 321. Three earlier pairs at 412 MB were all slower with it: 430, 90 and 365 ms against 387, 72 and 59. Pages above the leaves are written in key order, so
the file's own read-ahead had probably joined most of those reads already. It stays for disks with real latency and for pages that lie apart, on the count alone.

## Two other suspicions

**Thread counts** do follow the cores. The most threads seen during a catch-up, under `taskset`:

| Cores | 1 | 2 | 8 |
|---|---:|---:|---:|
| Spare, of which two only wait for the disk | 2 | 3 | 6 |
| Editing, on the primary | 0 | 0 | 2 |
| Encoding, on the primary | 1 | 1 | 4 |

**Overlayfs** refuses `RWF_NOWAIT`, and reads ask `mincore` there instead. `reads --size-mb 500 --follower-option=--cache-mb=20` gave 63,800 and 63,700 a second
on it, against 76,100 and 66,800 on the ext4 below.

## Found on the way

In those runs the follower fell behind. Its 256 clients read cold keys flat out, and the applier waited among them for the locks of the record cache, which has only
a few shards at that size.

| Shards | Reads/s | Lag p99 in 6 s, s | The same later, with huge pages always on |
|---|---|---|---|
| One for each 8 MiB | 73,000, 71,400 | 2.8, 2.4 | 60,700 and 54,800; 4.0 and 4.2 s |
| 32 (f5943a6) | 99,100, 90,700 | 1.5, 1.8 | 80,800; 2.6 s |
| 32, whose locks spin first | 95,700 | 1.3 | |
| **Up to 32, of at least 2 MiB (576cb50)** | | | 67,000 and 68,600; 3.6 and 3.4 s |
| Release 0.1.0 | 109,100 | 0.18 | |

The slower choice was kept because each ring maps 2 MiB, which the kernel may fill in time where huge pages are always on. A run of seconds showed none of that.

So with a cache this small and readers that never pause, a follower applied more slowly than 15,000 commits/s, where 0.1.0 kept up. Without the readers its
lag p99 is 82 ms. The data was in the system's cache, which suits 0.1.0. An insertion may copy 128 KiB under its shard's lock, which [fewer insertions](the-field-return.md#what-failed) then mostly cured.

Shortly after 0895358, with 32 MB and those readers on 8 cores, the lag p99 was 0.20 s against 0.1.0's 0.26, at 92,000 reads a second against 104,000 (one run each).
