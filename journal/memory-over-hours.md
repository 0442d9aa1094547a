# Memory that crept up for an hour

In a 61-minute soak with a 32 MB cache, the primary went from 138 to 221 MB and the relays from 74 to 146, while disk and lag
stayed level. The guesses were a leak, the table of commit IDs, thread stacks, and the allocator.

## Finding it

The same soak ran again at 47305ea, with a preloaded library that wrote `mallinfo2` and the number of threads every 5 s. For one
follower:

| After | Anonymous memory, MB | Threads | Small blocks in use, MB | Free in the arenas, MB |
|---:|---:|---:|---:|---:|
| 50 s | 57 | 18 | 3 | 23 |
| 600 s | 104 | 16 | 3 | 84 |
| 1,100 s | 129 | 18 | 6 | 108 |

So nothing leaked, and threads did not grow. glibc gives each thread an arena, up to eight for each core, and returns the free top of
an arena only once it passes `M_TRIM_THRESHOLD`. We had set that to 8 MiB. Pool threads retire and start again, and tasks move
among them, so in time every arena meets one large task and keeps its megabytes.

On the primary, blocks in use also rose by 20 MB and then stopped. That is the million commit IDs, which take 400 s to fill at
2,500 commits/s.

## Options

Five nodes each, on a busy 32-core machine, one run of each. Resident MB, as the median of the seventh 100 s, and the highest sample:

| | Primary | The four others |
|---|---|---|
| 8 MiB, as it was | 219, 230 | 117 to 142, 145 |
| mimalloc 2.0.9 | 135, 205 | 69 to 81, 124 |
| jemalloc 5.3, with its background thread | 129, 158 | 70 to 90, 122 |
| **512 KiB** | 105, 119 | 57 to 63, 77 |

`malloc_trim` every 5 s was stopped after 300 s, at 153 MB on the primary against 156 without it. I had expected that to be the
cure, but it leaves the tops of threads' arenas alone.

The lower threshold held the least and needs no library. Its price is that a thread which frees more than 512 KiB at once must fault
those pages in again.

On an otherwise idle machine, three runs each, a1ead5b against 86d9e32. The medians are 1 to 3% worse, and the ranges overlap.

| | 8 MiB | 512 KiB |
|---|---|---|
| Thousands of commits/s, 256 clients | 200, 184, 197 | 192, 190, 191 |
| Catch-up at 500 MB, s | 1.80, 1.77, 1.70 | 1.81, 1.77, 1.84 |
| Bulk load, MB/s | 203, 225, 207 | 204, 205, 204 |

Values of about a megabyte pay most. With one client on a busy machine, two runs each, they were read at 767 and 709 MB/s against
1,176 and 1,361, and written at 987 and 930 against 1,108 and 1,549. At 100 kB there was no difference.

## Afterwards

The soak again, for 50 minutes and 7.1 million commits, with the lower threshold. These are medians over each 500 s.

| Node | Memory, MB |
|---|---|
| Primary | 87, 109, 112, 112, 113, 114 |
| Relays | 60, 64, 66, 68, 69, 69 and 60, 62, 68, 68, 68, 69 |
| Followers | 60, 61, 62, 64, 64, 64 and 61, 65, 67, 67, 67, 67 |
