# What the fixes of 0.5.0 cost

**One primary makes a quarter fewer commits from 256 clients, and a lone client waits 1.5 to 1.9 times as long.** In both cases every run was worse than every run of 0.4.0.
The likely cause is [the third sync for each batch](a-tally-in-a-name.md): f3fd1610 lacked it and [lost no rate](#earlier-at-f3fd1610), and a pair does not make it. No run left out that change alone.

A pair's median was 7% lower in one series and 2% higher in the other, both within 0.4.0's range. The standard return took 0.1 s longer, which three runs cannot tell from noise.
A follower's `STATUS` takes 0.6 to 1 ms longer on loopback, since it now [waits for a voucher](bugs/frozen_follower_says_in_step.md). A real link adds its round trip.

Release 0.4.0 (55fdac45) and the later commit took turns, 0.4.0 first, with no warm-up. Each was built with `make` and driven by its own benchmark.
Each series had a fresh virtual machine with 32 AMD EPYC cores and 128 GiB, which ran nothing else, but whose host was shared.
Commits went to ext4 with no journal (`/proc/fs/jbd2` was empty). With a journal the third sync [cost much less](a-tally-in-a-name.md#what-it-costs) in one run, which was not repeated here.
Every run passed, with no wrong answer, and none is left out. Runs are in order, with the median in brackets.

## At 55c288d9

| Case | Figure | 0.4.0 | 55c288d9 |
|---|---|---|---|
| One primary, 256 clients | Commits/s | 188,301, 195,325, 161,432 (188,301) | 126,936, 144,667, 140,714 (140,714) |
| | p99, ms | 2.23, 2.14, 3.10 | 3.36, 2.84, 3.13 |
| One primary, one client | Commits/s | 2,664, 2,594, 2,518 (2,594) | 1,386, 1,815, 1,446 (1,446) |
| | p50, ms | 0.354, 0.365, 0.384 (0.365) | 0.706, 0.523, 0.679 (0.679) |
| | p99, ms | 0.61, 0.63, 0.62 | 1.16, 0.85, 1.08 |
| | A bare sync and a round trip, ms | 0.174, 0.171, 0.180 | 0.216, 0.172, 0.197 |
| The standard return | Seconds until in step | 4.01, 4.11, 4.02 (4.02) | 4.11, 4.22, 4.11 (4.11) |
| | MB on the link | 18.16, 18.16, 18.19 | 18.18, 18.19, 18.17 |
| A pair | Commits/s | 69,551, 65,478, 54,967 (65,478) | 62,072, 60,681, 60,692 (60,692) |
| | p99, ms | 5.83, 6.44, 7.71 | 6.57, 6.77, 6.63 |
| `STATUS`, with no pause | p50, ms | 0.12, 0.13, 0.16 (0.13) | 0.71, 0.72, 0.77 (0.72) |
| | p99, ms | 0.19, 0.24, 0.25 | 1.11, 1.02, 1.18 |
| `STATUS`, 50 ms apart | p50, ms | 0.24, 0.29, 0.30 (0.29) | 1.28, 1.25, 1.38 (1.28) |
| | The slowest, ms | 0.34, 0.55, 0.39 | 1.66, 1.69, 1.74 |

0.4.0's third run waited 5.3 s for the host's processors, and the others 1.1 s at most. The disk was slower in the lone client's two worst runs, so 1.9 times probably overstates the cost.

## At 28504e71

The commits ran again, on what had by then become the newest code.

| Case | Figure | 0.4.0 | 28504e71 |
|---|---|---|---|
| One primary, 256 clients | Commits/s | 197,483, 165,000, 178,476, 188,565 (183,521) | 135,202, 135,518, 138,267, 135,451 (135,485) |
| | p99, ms | 2.14, 2.86, 2.44, 2.32 | 3.17, 3.04, 3.07, 3.17 |
| One primary, one client | Commits/s | 2,498, 2,222, 2,405, 2,408 (2,407) | 1,572, 1,578, 1,724, 1,486 (1,575) |
| | p50, ms | 0.392, 0.437, 0.407, 0.399 (0.403) | 0.614, 0.614, 0.561, 0.652 (0.614) |
| | p99, ms | 0.63, 0.71, 0.69, 0.70 | 1.05, 0.96, 0.93, 1.04 |
| | A bare sync and a round trip, ms | 0.211, 0.164, 0.189, 0.222 | 0.191, 0.216, 0.173, 0.204 |
| A pair | Commits/s | 66,187, 57,778, 55,194, 57,754 (57,766) | 58,481, 58,715, 62,580, 58,905 (58,810) |
| | p99, ms | 6.77, 7.04, 9.80, 7.19 | 7.12, 7.12, 6.77, 7.33 |

0.4.0's last three runs waited 0.9 to 4.4 s for the host's processors, and the others 0.5 s at most. That may hide a small cost to a pair: 0.4.0's three runs that waited less, in both series, were the pair's fastest.

## Commands

    tidemark bench commits --size-mb 300 --threads 8 --seconds 10
    tidemark bench commits --size-mb 300 --clients 1 --threads 1 --seconds 10
    tidemark bench catch-up --hold 10 --lead-in 10 --dir /dev/shm
    tidemark bench commits --size-mb 300 --threads 8 --seconds 10 --members 2

For `STATUS`, one Python client asked the follower of an empty, idle primary 2,000 times with no pause, and then 60 times with pauses of 50 ms. Both nodes had the default options, and every answer said `in_step`.
The notes on the commands at the end of this page hold for these runs too.

## Earlier, at f3fd1610

At f3fd1610, before the third sync, no cost showed above the noise in commits on one primary, commits on a pair, or the standard return. The runs are too few and too uneven to rule out a few percent.

Release 0.4.0 (55fdac45) and f3fd1610 took turns, 0.4.0 first, with no warm-up. Each was built with `make` and driven by its own benchmark, whose checks changed between them.
The virtual machine had 32 AMD EPYC cores and 128 GiB, and ran nothing else, but its host was shared. Commits went to ext4, and the return's files were in memory.
Every run passed, with no wrong answer. Runs are in order, with the median in brackets.

| Case | Figure | 0.4.0 | f3fd1610 |
|---|---|---|---|
| One primary | Commits/s | 187,825, 185,887, 188,558 (187,825) | 171,064, 194,225, 181,414 (181,414) |
| | p99, ms | 2.23, 2.30, 2.28 | 2.52, 2.12, 2.42 |
| One primary, again | Commits/s | 187,165, 173,063, 141,789, 158,844, 182,396, 153,546, 177,071, 180,332 (175,067) | 187,067, 173,340, 152,613, 144,064, 176,818, 188,640, 178,698, 169,906 (175,079) |
| | p99, ms | 2.28, 2.49, 3.87, 3.07, 2.37, 4.23, 2.57, 2.44 | 2.25, 2.49, 3.26, 4.11, 2.62, 2.28, 2.44, 2.75 |
| A pair | Commits/s | 63,814, 61,599, 66,254 (63,814) | 64,470, 66,917, 62,590 (64,470) |
| | p99, ms | 7.19, 6.70, 6.19 | 6.37, 6.25, 6.63 |
| The standard return | Seconds until in step | 4.03, 3.98, 3.88 (3.98) | 4.02, 3.93, 3.96 (3.96) |
| | MB on the link | 18.17, 18.16, 18.15 | 18.15, 18.15, 18.14 |

In the first three turns, one primary's median was 3.4% lower after the fixes, and below 0.4.0's range. So that case ran eight more times each, on a fresh machine of the same kind, where the medians were equal.
That series was noisier: its five runs under 160,000 were those that waited longest for the host's processors.

One primary is `tidemark bench commits --size-mb 300 --threads 8 --seconds 10`, with 256 clients, and the pair adds `--members 2`. These runs took no turns with Valkey, so they do not compare with the published 145,000.

The return is `tidemark bench catch-up --hold 10 --lead-in 10`, with `--dir` on a file system in memory. It has the full size: 2,000 MB and 3.24 million missed commits, over a link that carries packets at 50 Mbit/s and 100 ms, with Reno.
As in 0.4.0's comparison with 0.3.0, the follower had to stay in step for 10 s, not the default 60. It had all 32 cores, where the published figure had eight.

## The fixes after bc8cb862

bc8cb862 and 97948377 took turns, three times each, on a fresh machine of 32 cores. The commands are those above, with `--hold 5 --lead-in 5` for the return.

| | Before | After |
|---|---|---|
| A pair's commits a second | 62,300; 63,600; 61,000 | 67,600; 61,000; **52,700** |
| The standard return, s | 4.05; 4.00; 4.06 | 3.96; 4.12; 4.06 |
| Its MB | 18.16 to 18.17 | 18.16 to 18.18 |

The medians differ by 2% or less. Three runs cannot tell whether the pair's slowest was noise. Long values, whose leftovers are now hashed, were not timed.
