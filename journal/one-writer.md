# Speeding up the one writer

## The problem

290,000 commits a second leave the writer 3.4 µs for each. In process, with `freight` at 2,000 MB and batches of 100, it
took 3.7 to 3.9 µs, and over a third of that was copying pages that were not in the processor's cache. All figures here
are single runs on a busy machine.

## Options

| Option | µs a commit | Verdict |
|---|---:|---|
| As it was | 3.74, 3.92 | |
| Descend for 16 keys at once, prefetching whole pages | 5.45 | Dropped before it was committed |
| The same, whole leaves and the keys of interior pages | 4.59 | |
| The same, only the start of each page | 4.80 | |
| Inline key comparison (600 MB) | 3.86 against 3.91; a load 9% faster | Kept |
| Link-time optimisation (600 MB) | 4.05 against 3.86 | Dropped |
| Three spare threads, a lane for each level-2 page (8c3a7fa, 1,000 MB) | 3.34 against 3.67; a load 22% faster | Kept for large batches |

I expected prefetching to win a third, by overlapping the misses. It lost, and with no performance counters on that
machine I did not learn why.

The lanes give the same bytes as one thread, because operations under different level-2 pages commute until one of those
pages splits or merges. A lane that would do that makes the batch start again on one thread. Their figures on an idle
machine are in [commit-pipeline.md](commit-pipeline.md): they raise capacity, but not the rate of 256 waiting clients.

Threads that spin for 200 µs before they sleep were built and run only on a busy machine, where the noise (32,000 to
57,000 commits/s) hid any effect. A later form was kept: see [commit-pipeline.md](commit-pipeline.md).

Changing pages in place while no reader holds their version would avoid most copies. It was not built: a reader that
arrived in between would wait for the writer, and a full disk could no longer undo a batch.

## Not solved

Keys that arrive in random order dirty a leaf each. Once the tree outgrows the cache, nearly every key costs a page
write. `tidemark import` avoids that by sorting first; plain commits do not.
