# Making the log and the header durable

## The log's writes

A lone commit waits for one write and one `fdatasync`, and a sync that grows the file costs about twice one that
overwrites. The first version (9b27bf4) therefore grew each file with 256 KiB of zeros at a time. The first end-to-end
run then reported 6.7 GB written for 0.2 GB of commits, which sent me looking.

A small program did 3,000 appends and syncs in each way, twice, on ext4 with the disk shared with other work:

| Way | 600 B: p50 µs | 32 kB: p50 µs | 32 kB: CPU µs | 32 kB: bytes charged |
|---|---:|---:|---:|---:|
| Buffered, zeros in one write | 269, 203 | 291, 301 | 120, 123 | 294,000 |
| Buffered, zeros in 4 KiB writes | 279, 228 | 322, 337 | 174, 181 | 66,000 |
| `O_DIRECT`, zeros | 283, 231 | 241, 279 | 84, 95 | 68,000 |
| `O_DIRECT`, reused file | 293, 253 | 239, 252 | 60, 70 | 36,000 |

My guess was that each sync really wrote 256 KiB, and that `O_DIRECT` would be much faster. It was no faster for small
records, so the figure is most likely accounting: the kernel charges a process for a whole large folio when it dirties
any of it. I could not confirm that at the device. `O_DIRECT` was dropped, since it would need aligned buffers in every
disk implementation.

What did pay was not writing the zeros. Old files are now renamed and overwritten (73c1864), which is safe because each
record's checksum covers its offset. Each write is padded to a block's end, so that an evicted block need not be read.

## The header

Overwriting two fixed slots is the usual way. It has a hole after a failed sync: the newer slot may exist only in the
kernel's cache, and recovery, mending the other, can tear the only durable one. A third slot would close it. Writing
each copy as a new file and renaming it closes it with less code, makes a full disk a clean failure, and lets the free
map, 6 MB at 200 GB, be part of the header. It costs three syncs a checkpoint.

## Commit IDs

In the tree, IDs would survive a promotion. But each would dirty a random leaf and put 16 incompressible bytes on every
ship's link: about 2 Mbit/s at 15,000 commits/s, more than the whole live stream. They are kept in a log of their own
on the primary, and a promotion forgets those that had a `SINCE`. [commit-ids.md](commit-ids.md) has what makes that safe.

## Checkpoints against the log's latency

At a steady 15,000 commits/s the p99 was 5.6 ms against a target of 2, about the time that syncing one 2 MB checkpoint
step takes. Steps were cut to 256 KiB while the log is busy (162a0a6). Over ten minutes on an idle machine the p99 was then
4.2 ms, though the two runs were not alike: the first had a follower on the same disk. So the step size was not the
cause. [commit-latency.md](commit-latency.md) has it.
