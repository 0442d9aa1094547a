# A slow primary

## The problem

With a tenth of a core, or a disk of 200 operations a second, a group's primary kept the lead and took a third of the load ([the stress test](0.5.0-stress-test.md)). Only a stall of 750 ms counted as a fault.
But overload must cause no change, and nor must three slow members.

## Options

| Option | Verdict |
|---|---|
| Hand over when commits queue and a standby keeps up | Not built. A standby does less, so under overload it always keeps up. |
| Compare the members' times to apply and to sync | Not built. A capped machine runs at full speed until it has used its ration. Of three slow members only the primary uses all of it, so the standbys would look fast. |
| Read the control group's limits | Not built. It misses a noisy neighbour and a failing disk. |
| **While commits are late, each member runs the same trial** | Built |

The trial keeps one thread busy for 200 ms and takes the processor time of the whole process, so the member's own load counts for it and not against it. It then syncs a scratch file for 300 ms. That does
compete with the log and the witness, so a disk must lead by far more than a processor.

A load of reads could slow whichever disk leads. So a member that has handed over stays out of trials for ten minutes, and the lead goes round at most once in that time.
A pair never hands over by itself: its operator chose where the primary is.

## Figures

Three members on loop devices, offered 15,000 commits a second. Single runs, on a host so crowded that the healthy group took only 7,500 to 9,100. A standby then had to win two rounds; the third adds 1.5 s.

| Fault | The primary's trial | A standby's | Handed over after | Commits a second then |
|---|---|---|---:|---:|
| A tenth of a core on the primary | 0.08 to 0.10 cores | 0.15 to 0.93 | 8.0 s | 13,800 |
| On all three | 0.09 to 0.11 | 0.09 to 0.13 | Not in 30 s | 6,500 |
| 200 operations a second on the primary | 23 to 40 ms | 0.1 ms | 9.4 s | 12,500 |
| On all three | 30 to 197 ms | 14 to 249 ms | Not in 30 s | 6,900 |

I had guessed that equal machines would give nearly equal trials. On that host, members without any cap got from 0.12 to 1.0 cores. Hence the third round, and a limit of a fifth of a core in place of a quarter.

That limit was wrong. In a whole run the script's primary kept the lead for 30 s. With the trials logged, it got 0.06 to 0.36 cores, so it was often just over the limit. Its standbys' lead in processor time, 0.96 against 0.22,
then counted for nothing, only their disks were compared, and one such round began the count again. A standby was also barred by a slow disk that all shared. Now either lead wins.
The failed run itself logged no trials, so this cause is inferred from three later runs, of which one took 14 s instead of 6.

That was only half of it: with a limit of a quarter, the next whole run failed likewise. My trials had been on a busy machine. On idle cores the same primary gets 0.24 to 0.41 cores, and kept the lead in three runs of three,
though its standbys had a whole core and synced 25 to 80 times as fast. The limit is now half a core, and it handed over in four of four, after 6 to 12 s. The table's faults have not been timed since.

## Timed by someone else

Three members on loop devices, with control groups, offered 15,000 commits a second. The host's load was 1 to 26 on 20 cores. Every run ended with 5,000 keys and all roots right.

| Fault | Handed over after | Commits a second, before and after |
|---|---:|---|
| A tenth of a core on the primary | 8.6, 8.0 s | 4,800 to 5,200; 14,980 |
| 200 operations a second on the primary | 8.0, 7.6 s | 3,950; 14,980 |
| A tenth of a core on the primary and on one standby | 8.3 s, to the sound one | 5,000; 5,600, since a majority still has a slow member |
| Either fault on all three | Not in 30 s | 5,300; 3,700 |
| Overload, with one core each | Not in 30 s | 106,000 |

**On a host with a load of 70 to 95 it is slow, or does not happen.** `bench slow-primary` took 10, 13 and 22 s, and twice gave up after 40. The logged trials of the slow disk show why: the standbys synced 100 to 2,000 times as fast,
but got 0.36 to 0.75 cores, and an heir needs half a core three times in a row. That limit stays, since a starved primary's syncs look just as slow, and I reckon that a lower one would let three starved members pass the lead round.
