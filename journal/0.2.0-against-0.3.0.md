# What 0.3.0's fixes cost

49ace3a and e1b1c64 took turns, three times each, on one virtual machine with 32 AMD EPYC cores that ran nothing else. Every run is here, in order.

| `tidemark bench` | Figure | 0.2.0 | 0.3.0 |
|---|---|---|---|
| `commits --clients 1 --size-mb 200 --seconds 3` | p50, ms | 0.29, 0.27, 0.26 | 0.65, 0.55, 0.58 |
| | p99, ms | 0.48, 0.45, 0.51 | 1.03, 0.85, 0.88 |
| `commits --threads 8 --seconds 5` | Thousands a second | 215, 220, 215 | 120, 118, 126 |
| | p99, ms | 2.1, 2.0, 2.1 | 3.5, 3.6, 3.2 |
| `commits --members 3 --seconds 5 --size-mb 100` | Thousands a second | 76, 79, 70 | 52, 46, 47 |
| `live --seconds 25`, at 15,000 a second | Commits' p50, ms | 0.47, 0.47, 0.48 | 1.21, 1.14, 1.19 |
| | Their p99, ms | 2.4, 4.0, 1.7 | 4.0, 4.3, 3.9 |
| | The primary's cores | 0.83, 0.83, 0.87 | 1.38, 1.37, 1.39 |
| | Its writes, MB/s | 18.5, 18.2, 18.0 | 23.2, 24.5, 24.8 |
| | Lag p99, ms | 160, 163, 164 | 176, 175, 173 |
| `catch-up --hold 3 --lead-in 10` | In step after, s | 4.16, 4.16, 4.12 | 4.15, 3.90, 4.24 |
| | MB | 18.2, 18.2, 18.2 | 18.2, 18.1, 18.2 |
| | The idle follower's read p50, ms | 0.062, 0.068, 0.070 | 0.101, 0.105, 0.097 |

The likely cause for commits is the witness: it and its tally are synced after the log, before each reply. No run took it out to confirm that.
A group also waits for its primary's own sync. Why a follower's reads take 0.035 ms longer was not traced.

An earlier comparison, of e64557d with 200 MB, gave 229, 246 and 214 thousand commits a second against 130, 125 and 115. Its group gave 68, 80 and 73 against 45, 17 and 41; the host stalled in the second.
