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

## A log that is missing

Recovery that abandons a missing log used to leave the first new file to the next record. The history checker found a follower that
healed by staged deltas alone, which log nothing. Its next start found the log missing again, and it served nothing until it had a link.
Making the file when a staged tree is adopted would miss a follower that has nothing to catch up on, so recovery makes it (ac710ec).
