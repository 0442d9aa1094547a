# The whole fleet

## The questions

At full load a follower takes a quarter to two fifths of a core, so 32 cores carry about 100, and fewer while ships return. Only more machines can say:

1. Does the convoy's slowest ship still relapse at about 110 followers, when each ship has a core to itself? That takes 100 cores, and also tries the scripts.
2. Do placing and shared bodies hold when 300 ships and 300 more at sea return to 900 relays, and when a tenth of those and the primary lose power? That takes about 950 cores.

## The method

Machines of 8 cores, joined by tunnels that take some of those cores. A relay's machine holds 14 relays, two to a core. A ships' machine holds 6 ships, each with a core, and 6 ships at sea. Each
ship has its own [link that carries packets](../docs/benchmark.md#the-convoy); those of the whole ships are of 9,000 bytes, or the tunnel would be the limit. The primary is a group of three with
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
