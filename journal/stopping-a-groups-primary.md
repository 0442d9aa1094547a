# Stopping a group's primary

**Problem.** With 5,000 connections on busy cores, SIGTERM was reported to pause commits for 4 to 10 s, and a kill for 1.

Ten processes kept 500 connections each committing, beside processes that only spin, all on four cores. The pause is the longest time
in which no client got an acknowledgement. Three of each signal, in turn; the two releases ran one after the other.

| Load | Program | SIGTERM, s | Kill, s |
|---|---|---|---|
| 8 spinners | 0.3.0 | 0.40, 0.35, 0.39 | 0.76, 0.82, 0.83 |
| 40 spinners | 0.3.0 | 1.21, 1.35, 0.51 | 0.89, 0.90, 0.95 |
| 40, and members at nice 7 | 0.3.0 | 3.76, 2.46, 3.69 | 1.40, 1.22, 1.29 |
| The same | Hands over first | **0.37, 0.16, 0.15** | 1.32, 1.42, 1.11 |

The log had the whole pause between "stopping" and "handing over". There one thread closes every connection, at its share of a core,
while heartbeats go on and so bar a takeover. I did not reach 10 s, but the time follows the load.

Closing in parallel would only divide that time, and was not built. Handing over first removes it, and commits also go on while a slow etcd
grants the term. The listeners now close before the connections. The process still takes 3 to 5 s to end under that load, so a client that
watches only its own connection may learn of the change that late; after a kill the process took 2 to 4 s to go.

## Commands that were using it

`diff` knew one address, and tried it once more. So a stop or a kill ended it, even when it had been given a standby. `export` ended too, and
`backup` even at a switchover, which closed its connection. They now learn the members at their start, and ask all at once for the next primary.
`diff` holds no version, and goes on. The version of the other two dies with its member, so they start again, which a pipe does not allow.
Pinning that version on every member would mend that, at the cost of each one's room, and was not built.
