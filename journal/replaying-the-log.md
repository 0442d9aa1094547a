# A start after a crash

**Problem.** After a power loss the system's cache is empty, and replay read each leaf that the log touches from the disk in turn.

`start_measure DIRECTORY` (45542d2) loads 1,000 MB of `freight`, makes a million commits and a checkpoint, and leaves 300,000 more in
86 MB of log. It then times the store's opening with the files dropped from the system's cache, as after a power loss, and again with
them cached, as after a kill. Either reads 32,002 pages. Three runs each, alternately, on an idle 32-core virtual machine:

| Seconds | Cold | Warm |
|---|---|---|
| One record at a time (45542d2) | 3.90, 4.39, 4.49 | 1.42, 1.31, 1.40 |
| **Runs of 256 KiB, read ahead and applied as one change** (203f6f1, timed at c1b4129) | 1.95, 1.79, 2.13 | 1.23, 1.32, 1.26 |

A run's keys go down the tree a level at a time, and every page of the next level is asked for before any is waited for. That is a
second descent for each key. Applying the run as one change pays for it, since the pages that its records share are copied once. The
two halves were not timed apart. The host may cache the virtual disk, so a real cold start can be slower in both rows.

If a run fails, nothing of it has happened, and the records go singly from there on. So a damaged leaf cuts the log at the same record
as before. A follower's logged steps still go one at a time.

## On several threads

A primary took 11 s after a load of random keys, on 1.3 cores. A profile had no single cause: misses of the processor's cache in three descents for each key, a copy of each leaf, and
fresh memory. So a run now goes through `edit_in_parallel`, as a batch of commits does, and falls back on one thread for a range, an append, or a part that splits. The first descent moved to
the spare threads too, replay borrows the two that write behind a checkpoint, and both descents of reading ahead are left out while the run before read next to nothing.

`tidemark bench crash` kills the primary and times its start. The system's cache stays warm. One run each:

| Serves after, s | Log, MB | Edits on one thread | On several |
|---|---:|---:|---:|
| `uniform` at 1,000 MB, on an idle 32-core machine | 30 to 32; 41 to 43 | 1.82, 1.87 | 1.05, 1.02 |
| `dispatch` at 2,000 MB there: after the load, and after 12 s of commits | 176, 101 | | 1.35, 1.45 |
| `uniform` at 300 MB, on four busy cores, before the other changes | 170 | 7.3, 8.9 | 5.9, 6.3 |

The other three changes were not timed apart. It costs processor time, 6.2 s against 4.3, since the helpers spin between runs.

Editing in place across runs would save the copies, and was not built: a part that splits must be undone with all the others, because the result has to be the very tree that one thread makes.
A tree under about 50 MB has no parts, and a load into one narrow range has only one.

## A log that is missing

Recovery that abandons a missing log used to leave the first new file to the next record. The history checker found a follower that
healed by staged deltas alone, which log nothing. Its next start found the log missing again, and it served nothing until it had a link.
Making the file when a staged tree is adopted would miss a follower that has nothing to catch up on, so recovery makes it (ac710ec).
