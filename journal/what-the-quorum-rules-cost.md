# What the rules for commits cost

Votes by process, one state machine for the witness and one policy for room all lie on the commit path. None was meant to change its
speed, so the question was only whether they had. bd0e122 and the new code took turns, three times each, on one virtual machine with
32 AMD EPYC cores that ran nothing else. Every run is here, in order, and no answer was wrong.

| `tidemark bench` | Figure | bd0e122 | bb38dcb7 |
|---|---|---|---|
| `commits --clients 1 --size-mb 200 --seconds 3` | p50, ms | 0.62, 0.50, 0.53 | 0.60, 0.55, 0.63 |
| `commits --threads 8 --size-mb 200 --seconds 4` | Thousands a second | 128, 138, 137 | 128, 137, 123 |
| `commits --members 3 --size-mb 100 --seconds 4` | Thousands a second | 42, 54, 54 | 48, 49, 44 |
| | Over etcd's in the same run | 1.41, 1.56, 1.64 | 1.54, 1.55, 1.47 |
| `commits --members 2 --size-mb 100 --seconds 4` | Thousands a second | No pair | 50, 55, 48 |

The seed was 7101. The new medians are 6 to 13% worse, and each lies within the old range. etcd's own rate moved by 16% between these
runs, so they cannot show a loss of that size, nor rule it out.

The main job, with seed 7202 and 15,000 commits a second:

| `tidemark bench` | Figure | bd0e122 | 723d7dcb |
|---|---|---|---|
| `catch-up --size-mb 1000 --hold 3 --lead-in 5` | In step after, s | 2.49, 2.49, 2.51 | 2.48, 2.46, 2.53 |
| | MB | 9.24, 9.26, 9.24 | 9.24, 9.25, 9.23 |
| `catch-up --members 2 --lead-in 5`, once | s, MB | | 4.23, 18.2 |
| `catch-up --members 3 --lead-in 5`, once | s, MB | | 4.09, 18.2 |
| `fleet --members 2 --hold 5`, once | The ships' return, s; commit p99, ms | | 1.80; 14.2 |
| `fleet --members 3 --hold 5`, once | The same | | 1.71; 13.0 |

So a follower returns as quickly from a pair or a group as the manual's 4.2 s from a lone primary. None took a snapshot.
