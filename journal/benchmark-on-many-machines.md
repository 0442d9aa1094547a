# One command for a fleet on many machines

## The problem

[The crowd at 30 GB](0.5.0-large-crowd.md) and [the thousand followers](0.5.0-full-fleet.md) were measured with rigs made for the day: 790 lines for the second, and a
different one for the first. Neither could be repeated from the repository. `convoy` could drive running nodes, but someone had to start, cut and kill them on cue.
Its ships all left within a minute, which hid the worst case: ships on scattered bases took 106 s where their links needed 25.

## The options

| | What was wrong with it |
|---|---|
| The driver starts nodes by a remote shell, or through an agent on each machine | It needs accounts, or a server that runs what it is sent. |
| Every machine follows a timetable, as the earlier rig did | Each phase needs a margin for its slowest case, and a hundred machines idle through it. A late machine spoils the run without a word. Hurried commits have no known length. |
| Each machine watches its own followers, and sends the answers | The ledger and the timeline would have to go to all of them, and lag would be timed by two clocks. |
| **Every machine runs the whole scenario, acts on its own nodes, and meets the others between phases. One of them watches all.** | The driver needs two threads for each follower. |

On one machine a meeting returns at once, so there is one scenario. The machines' notes are keys in a small Tidemark database on the driver. That gave a password, blocking
reads and large values with no new protocol or parser. A note is a phase's number and name, a pulse, the reason for a failure, or the samples of threads.

The key and the token are not sent. Each machine gets a copy of one empty database, and the primary restores its copy. That found
[a bug in `token confirm`](bugs/confirm_in_a_group_starts_a_new_hold.md).

This replaced `convoy` on running nodes, `fleet --phase`, and the two Python tools that sampled a run from outside. Those needed pressure files, and told waiting for a core from
computing. The new table does not, but it gives each machine's busy and stolen shares.

## The four runs

Make `database` and `password` as in [the manual](../docs/internals/benchmark.md#on-many-machines), with the program that is measured. Each machine needs root, `tidemark`
and `tidemark-bench`. The driver needs `etcd`, the ships' machines `nft`, and a crowd's machines `mkfs.ext4`, `taskset`, loop devices and control groups.
Put no delay or cap between the machines: the benchmark makes the ships' links and the slow disks. `--calm-first` gives two rows from one set-up.

    ALL="--machines $LIST --machine $INDEX --database database --password-file password --dir $SCRATCH
         --patience 120 --mtu 9000 --members 3 --shortcuts --calm-first --kill-primary"

**30 GB, eight ships on scattered bases, capped disks; then with a relay and the primary lost.**

    tidemark bench crowd $ALL --size-mb 30000 --followers 11 --returning 8 --link ship \
      --absences 0.07,0.13,0.19,0.25,0.31,0.38,0.44,0.5 --kill-relays 0.3 --kill-after 13 \
      --primary-option=--max-children=3 --cores 0 --spare-mb 400 --seconds 60 --hold 30 --give-up 600

| Machines | Cores | Role | Cache, and cap with the system's cache, MiB |
|---|---:|---|---|
| 0 | 8 | Driver and etcd | |
| 1 to 3 | 8 | The group; disks not capped | 2,400 and 3,424 |
| 4 to 6 | 4 | Relays; the first is lost | 1,200 and 1,600 |
| 7 to 14 | 2 | Ships | The same |

That is 60 cores, and each machine but the driver needs 20 GB of disk. The figures are `calm.over_bound`, and `over_bound`, whose target is 5 s wider.

**1,000 followers at 2 GB, of which 250 return; then with the primary and a tenth of the relays lost.**

    tidemark bench convoy $ALL --size-mb 2000 --followers 1000 --returning 250 --kill-relays 0.1 \
      --seconds 30 --hold 30 --give-up 300

It takes 104 machines of 8 cores: the driver, three members, 75 of relays and 25 of ships. A follower's machine needs about 20 GB of memory and 10 GB of disk. The figures are
`calm.slowest_s`, `slowest_s` and `thrown_mb`. Add `--binary` on every machine to measure 0.5.0.

These times are **estimates,** from the two earlier runs and the short cuts' rates on one machine:

| Minutes | 30 GB | 1,000 followers |
|---|---:|---:|
| Load and ageing | 5 to 14 | 1 |
| Seeding, and the steady stretch | 5 | 3 |
| Each absence and return | 7 to 12 | 5.5, in real time |
| The lost nodes' start, and the checks | 3 | 2 |
| In all | 27 to 46 | 17 |
| Core-hours | 27 to 46 | 235 |

## What has been tried

All of it on one busy machine, with a network namespace for each machine and links that carry packets. So the times say nothing of the product. **None of the four runs has been made at its size.**

| Machines | Run, with a calm return and one with losses | Answers, none wrong |
|---:|---|---:|
| 7 | `convoy` at 60 MB: a group, three relays, and four ships 1 to 8 shifts behind | 150,688 |
| 9 | The same as a `crowd`, of 0.5.0, with one relay's disk slowed | 163,536 |
| 24 | `convoy` at 5 MB: a group, 45 relays and 15 ships | 727,757 |
| 34 | `convoy` at 3 MB: a group, 225 relays and 75 ships, which overloaded the machine | 2,626,870 |

At first the members were not restarted after a fold. Hours of commits were then under ten minutes old, so all eight ships of a crowd at 6 GB got blind deltas, which no real absence of hours does.

A ship could at first not reach a relay on its own machine: the kernel dropped the replies, which came from its own address on the link's device. The links now accept those.

## What it does not show

- A lost node is frozen, so its kernel still takes connections and sends what it has buffered. A machine that is really lost ends the run.
- The relays and the primary are lost at the same moment. In the first run at 30 GB they were 11 s apart.
- With `--kill-primary` the driver keeps only 256 KiB of commits under way. Commits fall behind whenever they take over about 60 ms.
- Who encoded a ship's body is inferred from counters, and is blurred where a source began several.
- A folded absence reaches the relays as a few large steps, and the members' caches have only the lead-in to warm after their restart.
