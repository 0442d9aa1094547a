# The whole fleet

## The questions

At full load a follower takes a quarter to two fifths of a core, so 32 cores carry about 100, and fewer while ships return. Only more machines can say:

1. Does the convoy's slowest ship still relapse at about 110 followers, when each ship has a core to itself? That takes 100 cores, and also tries the scripts.
2. Do placing and shared bodies hold when 300 ships and 300 more at sea return to 900 relays, and when a tenth of those and the primary lose power? That takes about 950 cores.

## The method

Machines of 8 cores, joined by tunnels that take some of those cores. A relay's machine holds 14 relays, two to a core. A ships' machine holds 6 ships, each with a core, and 6 ships at sea. Each
ship has its own [link that carries packets](../docs/internals/benchmark.md#the-convoy); those of the whole ships are of 9,000 bytes, or the tunnel would be the limit. The primary is a group of three with
etcd. The workload is `voyages` at 2,000 MB, whose shift is larger than `freight`'s. To lose power is to have every packet dropped, and then be killed. Each figure is one run.

## 108 followers and 24 at sea

At 9ba8b952, with members of 4 cores. No answer of 5.3 million was wrong.

| | Calm | The primary and 14 of 84 relays lose power |
|---|---:|---:|
| Ships in step: median, slowest, s | 10.4, 10.9 | 24.4, 44.1 |
| Ships at sea | 21.3, 76.4 | 28.5, and three never |
| Other followers out of step | 0 | 64 of 70, for up to 0.3 s |
| Commits paused, s | | 1.02 |

No ship relapsed. But the body of 25 to 27 MB took 8 s where the link needs 4.2, with ships and relays half idle. When the primary died, its body stopped at 4 MB, and relays on half a core
encoded 45 others. Three ships at sea kept dialling the dead member.

**Two faults were the benchmark's.** It waited for the primary's spools to be empty, which kept steps now prevent. And my script rewrote the password file while followers read it.

## 1,210 followers and 300 at sea

At 15da92eb, after [one body for a crowd](one-body-for-a-crowd.md), on 119 machines for 26 minutes, which took 410 core-hours. The followers were seeded before the load began. No answer of 27 million was
wrong, 1,213 nodes ended with one root both times, and each slice equalled the primary's records.

| | Calm | The primary and 98 of 910 relays lose power |
|---|---:|---:|
| Ships in step: first, median, p90, slowest, s | 6.2, 7.5, 8.4, 11.0 | 7.8, 12.8, 16.3, 29.6 |
| Ships at sea: median, p90, slowest | 16.2, 21.6, 36.7 | 18.5, 27.0, 42.9 |
| Other followers out of step | 1, for 0.8 s | 480, for up to 1.2 s |
| Bodies that the primary encoded | 1 | 1, and its successor's |
| The longest commit, s | 0.27 | 0.92 |

**Size itself cost nothing.** The tree was five deep, and the primary sent what it sends to eight followers. What is left:

- **The body is 27 MB,** since the first ship left 1.3 shifts before, so the link needs 4.4 s and joining 0.5. The target of 6 s was set for `freight`'s 20 MB.
- **The slowest ships were on slow machines,** with a tail of 2.6 to 3.7 s after the body. So were the relays that fell out of step while nothing happened: most were on one machine.
- **After the takeover,** each ship left its delta in memory and staged it again, which took 7 to 9 s on the slowest machine.
- **The others lag** by the 1.5 s of silence that they wait out, and the move to the new primary. With a limit of 2 s that leaves no room in a tree five deep.
- **At sea the link is the limit:** the busiest voyage's delta needs 23.5 s.

Commits took 107 ms at the median while the driver watched all followers, and 17 later. The driver's own tunnel had a round trip of 18 ms, and a commit from another machine took 27.

**A wrong guess:** `top -H` showed the primary's main thread at a whole core. That row was the process's sum, and `perf` found the thread asleep.
