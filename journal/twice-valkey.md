# Twice Valkey

**Problem.** With one driver for both, the primary made 0.8 times Valkey's durable commits, and a lone client waited twice as long. A batch waited for three syncs in a row.
[A tally that moves on](a-tally-that-moves-on.md) made those two, and says why one is not to be had.

Runs are `bench commits --size-mb 500 --seconds 2` on an idle 32-core virtual machine, whose disk is ext4 without a journal behind one queue. "Eight cores" is that under `taskset`, with
`--threads 2`, and otherwise `--threads 8`. The variants were one binary with switches. **Each figure is one run,** all within five minutes.

| Thousands of commits a second | 32 cores | Eight cores |
|---|---:|---:|
| 0.3.0 (bd0e122) | 112 | 98 |
| **Two syncs, in turn** (dda73c25) | **151** | **115** |
| Two stages: the log's next sync beside the witness's (e4a0b38d), in turns with Valkey | 126 | 88 |
| That, alone, with 4 and 14 network threads; with 3 and 2 | 139, 146 | 113, 115 |
| That, with no helpers for the writer; on eight cores also with 3 network threads | 137 | 120 |
| That, and the writer waits for three arrivals while a sync runs | 150 | 103 |
| That on tmpfs, where syncs are free | 285 | |
| Valkey 9 with 6 I/O threads; with 3 | 89 | 74 |

## What it shows

- **The disk is still half of a round:** 1.65 ms at the median, against 0.81 on tmpfs. On eight cores the primary used under four. So the processor time of a waiting client, which I
  had been told to suspect, is not what limits the rate. Its profile is flat, too: after waking and switching threads, a fifth in all, no function has 3%.
- **Overlapping the syncs lost.** I expected up to a quarter more. The likely reason is that this device serves one request at a time, so two stages only made more and smaller syncs that waited for each other. At
  15,000 commits/s they made 6,800 flushes a second and a median of 1.0 ms. It was reverted (93433ee7). It may win where the state directory has a disk of its own, which was not measured.
  The rows that took turns with Valkey are not quite like the others, since the two share the disk.
- The switches for threads were tried only on the design that lost, so no default was changed.

## Alternated with 0.3.0

fb5572c6 against bd0e122 on the idle machine, in three rounds with seeds 4311 to 4313, for 2 s each. 256 clients had 300 MB, and the others 100.

| | 0.3.0 | Now | Target |
|---|---|---|---:|
| 256 clients in turns with Valkey, thousands a second | 101, 98, 106 | 138, 123, 143 | |
| Over Valkey's | 1.19, 1.06, 1.17 | 1.50, 1.40, 1.47 | 2 |
| The same on eight cores, one run | 1.04 | 1.26 | 2 |
| 256 clients with the machine to themselves | | 161, 168, 175 | |
| A lone client's median, ms | 0.62, 0.72, 0.57 | 0.46, 0.48, 0.41 | |
| Over Valkey's | 1.84, 2.01, 2.14 | 1.43, 1.52, 1.52 | 1.1 |
| A group of three, thousands a second | 48, 47, 48 | 56, 56, 55 | |
| Over etcd's | 1.48, 1.49, 1.48 | 1.77, 1.80, 1.74 | 2 |

So all three targets are missed. Two thirds of a lone client's processor time are the two syncs, the write and the socket, and no other part has 5%. Three more switches were tried in those rounds:

| Switch | Thousands a second | Verdict |
|---|---|---|
| The syncing thread goes straight on to the next sync, and hands its replies to another (932049ba) | 167, 202, 190 against 161, 168, 175 | A gain in each round, since the disk no longer waits for a thread to wake. [See below](#the-next-sync). |
| A standby rests 2 ms between showings | 53, 56, 57 against 56, 56, 55 | Dropped |
| Three network threads on eight cores, not seven | 117 against 119, one run | Dropped |

## The next sync

932049ba was taken back because `simulate cluster --seed 880028` failed with it: "commit 143 met a conflict, though its conditions hold". A trace shows that the simulator was wrong.
Commit 140 met a rotten page and was refused, so 141 to 143, which build on it, rightly conflicted. But the call with 143 ended first, and the writer had yet to hear of 140.

The pipeline has always said that its callbacks run in any order, and they can without that change: the next sync begins before the last one's replies are handed out.
`CommitQueue` puts each connection's results back in order, which `Ordering.PipelinedCommitsDoNotWaitForEachOther` checks with calls that end in reverse. With [the writer's check put right](replaced-tests.md), the seed passes at 932049ba.

So the change is back, as b5d4df4b. Replies are still handed over only after their own sync. Of the pool's three threads one syncs and one writes, so a sync that hangs keeps back
no earlier reply. I timed it against its parent on the idle machine, alternately, with seeds 4811 to 4815, for 2 s each.

| Thousands of commits a second | Without | With | Medians |
|---|---|---|---:|
| 256 clients | 126, 140, 160, 167, 152 | 176, 161, 132, 196, 182 | +16% |
| In turns with Valkey | 113, 131, 132, 140, 126 | 145, 133, 97, 148, 150 | +10% |
| Over Valkey's | 1.49, 1.52, 1.41, 1.48, 1.43 | 1.58, 1.57, 1.51, 1.51, 1.61 | +6% |
| 8 clients | 6.6, 8.2, 8.6, 8.0, 7.9 | 10.6, 9.8, 5.3, 10.1, 9.6 | +22% |
| 256 clients on eight cores | 75, 93, 112, 111, 94 | 104, 91, 58, 99, 117 | Within the noise |
| 16 clients on two cores | 14.8, 12.8, 16.3, 13.9, 12.5 | 14.4, 15.4, 11.4, 13.3, 14.9 | Within the noise |

The host was busiest in the third run with the change, when Valkey lost 30% too. Twice Valkey's rate is still missed.

## A member

A member synced its witness on its only applying thread, for 39 to 52% of that thread's time. Showing now has a thread of its own (5c4f7427), so the next entries are applied and rehearsed
meanwhile. Whatever needs the store to itself finishes the showing first. One run with it back on the applying thread made 53,000 commits a second, against 55,000 to 56,000, so the witness's one sync is most of the group's gain.

## Bytes at 15,000 commits/s

`bench live` counts the bytes that the primary hands to the system: 8.3 MB/s, where 0.3.0 had 19 to 24. That gain is the log's zeros, which are now written once. About half of the rest is still zeros.

**The device gets far more,** 26 MB/s in that run, since each batch writes the log's last block again, and the witness's inode. Those 8 KiB are paid for each batch, so 8 MB/s at the device would allow
about 400 batches a second, and add over a millisecond to the median commit. That trade was not made.

## Waking a blocked client

`bench wake` blocks 8,000 clients in `CHANGES`, each on its own range, and times one from the reply to the commit that touches it. The median was 0.05 ms and the p99 0.11. Under the full load they were 0.05 and 0.23.

## Wrong guesses

- That a busy machine could rank these. On four shared cores every variant gave 21 to 26 thousand.
- The first run on the idle machine lost its lone client and its group to an option that my script gave twice.
