# Stored leaves, for fast links

## The problem

Seeding a depot with 200 GB over 1 Gbit/s [extrapolated](0.5.0-at-200-gb.md) to 28 minutes. Its disk needs 6, and the target is 8, which is 100,000 pages a second, or 20 µs a page on two cores.
A follower spent 36 to 54 µs on each page, mostly to unpack it and compress it again, while the link stood idle.

## What travels

| Option | Source, µs a page | Verdict |
|---|---:|---|
| The source's own records and dictionaries, as [prototyped](page-costs.md#3-stored-leaves-for-fast-links) | 4.3 | **Rejected.** A dictionary keeps text that has been deleted, and has every slice's. One of 0.2.0 can hold anything. |
| Those, with the bytes that no sent leaf uses blanked | About 8, reckoned | Not built. Only unpacking each leaf shows which those are, and one that needs a blanked byte must be compressed again. |
| **Each leaf compressed afresh, with dictionaries that are trained on the body** | 20 to 25, on as many threads as it has | Chosen. It can carry only the text that is being sent, and works for slices, patched leaves and spilled trees alike. |

A follower trusts nothing in such a leaf. It takes the cells out of the flat form, builds the page from them as from any instructions, and keeps the frame only if that page flattens to the same bytes.
That costs about a microsecond, and leaves one small parser as all that is new to check.

`transfer_measure --size-mb 300`, with and without `--stored-leaves`, side by side on one thread each. One run, in µs a page, with the training of dictionaries:

| Packed, then stored | `freight` | `manifests` |
|---|---:|---:|
| A snapshot, MB | 23.1; 58.8 | 57.9; 117.4 |
| The source | 27; 20 | 50; 25 |
| **The follower** | **36; 11** | **54; 12** |
| A shift's delta, MB | 2.7; 13.0 | 7.9; 23.7 |
| The follower | 36; 13 | 48; 18 |

The packed figures are of 0.5.0's form.

## When

Nothing is known of a link before a body begins, and a link that waits for the source never shows what it could carry.

| Option | Verdict |
|---|---|
| The planner chooses, by the round trip | Not built. A relay on 100 Mbit/s has a short one too, and would stop passing snapshots on for nothing. |
| By the rate at which data last queued | Not built. On a near link the socket holds too little for that ever to be measured. |
| **Chunk by chunk: while the link carries 400 Mbit/s, or waits for the source** | Chosen. A link that fills up gets packed chunks again, so it is never the worse for a try. The planner did not change: a body that has [many such chunks](#sharing) just takes no new reader. |

Only snapshots do so. On `freight` a delta would gain as much, but a leaf of random data with one changed value is forty times as large, and the source has no cheap way to tell.

The follower's inbox writes every byte a second time, which makes 11 minutes of that disk, against a target of 8. So such a body at first stayed out of it, and the figures here are from then.
But that broke the promise that a kill repeats at most 18 MiB: `killed_follower_repeats_more_than_promised` measured 42 to 48, in six runs of six. It had passed a whole run, probably because its
snapshot did not turn to stored leaves there. So the inbox takes them again, [as a ring](#writing-them-once).

A member's copy goes one piece at a time, and its rate includes the applying. So it tries stored leaves once, and keeps to them while pieces pass at 12 MB/s. That is about where the extra bytes cost as much as the processor time that they save.
`bench member-copy --size-mb 3000 --shortcuts --rate 1000` took **33 s** in one run on a busy machine, which scales to 36 minutes at 200 GB. The member computed for 14 s of them, or 19 µs a page, and
waited for the rest, since making, carrying and applying a piece do not overlap. Making the next piece ahead reckons to 20 s, and is not built.

Backups stay packed. One would be two to two and a half times as large for as long as it is kept, the node would save only a quarter to a half of its time, and 0.5.0 could not restore it.
A restore would take a third of the time, so an option may be worth having. At 30 GB a packed backup took 214 s on two workers, and its restore 115 s on four cores.

## Seeding, measured

```sh
tidemark bench seed --size-mb 3000 --rate 100 --link fast --hold 1
```

One run of each, side by side, with files in memory and the follower on two cores. The machine's load was 125, and threads waited two to six times as long as they ran, so only the processor time and the bytes carry over.

| | 0.5.0 | Now | Now, scaled to 200 GB |
|---|---:|---:|---|
| The follower, processor time | 30.3 s | **11.8 s** | 6.6 minutes on two cores |
| Its busiest thread | 13.8 s | 5.4 s | 6 minutes |
| The primary, processor time | 43.3 s | 23.0 s | 8 minutes on 3.2 cores |
| Sent | 235 MB | 584 MB | 5.2 minutes at 1 Gbit/s |
| Written by the follower | 822 MB | 626 MB | About 6 minutes of its disk |
| In step after | 65 s | 35 s | |

So each part fits in 8 minutes, narrowly. **The target is not shown:** they must overlap almost wholly, and following at full load afterwards comes on top. It needs a run on quiet machines.
In a run at 15,000 commits a second, a primary that was starved of cores sent 32 Mbit/s, and so never turned to stored leaves.

## What failed

The source first flattened each leaf into a buffer of its thread's. The simulator's tasks share one thread and change at any lock, and compressing takes one, so about one seed in a thousand sent a garbled leaf. The follower refused it.

Four minutes of libFuzzer under the sanitizers found nothing in 34,000 stored chunks, 345,000 packed forms of them and 37,000 deltas. That is a short run.

## Writing them once

A kill may repeat 18 MiB, which at 100 MB/s is under 0.2 s. A power loss has always been allowed 2 s more of the inbox. So the bytes need to be in the system's cache, and need not be on the disk.

| Option | Verdict |
|---|---|
| No inbox, a window counted from the last save, and a save every 4 to 8 MiB | Not built. That is 12 to 25 saves a second, each with three syncs and a note that grows with the data. The link would stand during each, and a round trip of 50 ms would take a quarter of the window. |
| A note that is not synced, and counts only until the machine restarts | Not built. A disk can lose power without that, and the follower would then adopt leaves that it never wrote. |
| Punching out what has been saved, before the system writes it | Not built. XFS, and ext4 before Linux 6.15, write a range back before they punch it (from memory). |
| **A ring of 64 MiB, synced only when a part has gone unsaved for 2 s** | Chosen. Each page is overwritten while it is still dirty. If the system writes one after all, that costs only time. |

The engine now saves after 32 MiB of packed bytes at the latest, so half of the ring is left for the link to run ahead into. A full ring holds the source back, where a growing file would have sent a backlog to the disk and so slowed the follower further.

| Written by the device, over the directory | |
|---|---:|
| Before: the inbox and the data file, reckoned | 1.95 |
| 3 GB, with no cap on memory, in two runs | **1.04** |
| The same from a source of 15 MB/s, so that parts wait over 2 s and are synced | 1.86 |
| 3 GB, with 632 MiB for the process and the system's cache | 1.36 |
| 20 GB, with 1,312 MiB | 1.39; 1.46 behind a slow source |

A trace showed no sync of the inbox. With a cap, the data file's pages fill the system's cache within seconds, and reclaiming them makes the kernel write the ring too. That should fall with a larger cache. **At 200 GB, where the cap is over 8 GB, it is unmeasured.**

A source also spooled the whole body, which at 200 GB is 39 GB. Once a body takes no new reader and has just one, its chunks now pass through memory.

## Seeding at 20 GB

    tidemark bench depot --size-mb 20000 --spare-mb 512

One run of each, with the follower on two cores of its own and a disk of 125 MB/s. **The primary shared four cores with the driver and the link,** and was the limit in both. No answer of 203,494 was wrong. These two runs still spooled.

| Phase | Ends, s | Link, Mbit/s | Follower's cores | Writes, MB/s | Computing, disk, waiting, % | Primary's cores |
|---|---:|---:|---:|---:|---:|---:|
| At 15,000 commits a second, with two workers: received | 133.3 | 235 | 0.84 | 45 | 55, 7, 38 | 2.85 |
| In step | **142.9** | 21 | 1.66 | 23 | 99, 0, 1 | 2.45 |
| At 500, with five workers: received | 61.8 | 503 | 1.31 | 91 | 77, 12, 11 | 2.91 |
| In step | **64.2** | 0.6 | 0.57 | 5 | 34, 66, 0 | 0.21 |

| What the second run needs of each, times ten | Minutes |
|---|---:|
| The link, for 3.9 GB | 5.4 |
| The follower's disk: as measured; with no byte twice | 7.6; 5.5 |
| The follower's two cores, for 17 µs a page | 6.9 |
| The primary's 2.9 cores, for 35 µs a page | 10.3 |

So the primary needs 3.7 cores for the snapshot, beside about 2.3 for the commits, and the follower must then be busy for nine tenths of the time.
Three tenths of the follower's time are zstd's, and a quarter is receiving. Commits had a p99 of 48 ms meanwhile, against 4 before, on that starved primary.

### On a quiet machine

Three runs of 017a73c6 at 30 GB and the full load, on 32 cores, with the follower as before. No answer was wrong.

| Phase | Ends, s | Link, Mbit/s | Follower's cores | Writes, MB/s | Computing, % | Primary's cores |
|---|---:|---:|---:|---:|---:|---:|
| Received | 69.1, 76.6, 72.0 | 681, 610, 652 | 1.75 | 90 | 97 | 6.0 |
| In step | **79.6, 85.9, 82.7** | | | | | |
| Limits: the link, the disk, the cores | 48, 54, 68 to 74 | | | | | |

That scales to **8.8 to 9.5 minutes at 200 GB, against a target of 8,** where packed leaves needed 28. The disk wrote about 6.8 GB, so most bytes once. The commits' p99 went from 2.5 to 3.6 ms to 5.2 to 6.9.
**The follower's two cores stand in the way,** at 19 µs a page. Dropping the inbox altogether reckons to a seventh of that.
Reserving each chunk's memory, and reading it back into one buffer, took a third off the page faults. It gained no processor time in two pairs of runs (14.1 and 12.8 s, then 14.1 and 13.2), and was not kept.

## Sharing

A body used to take no new reader from its first stored leaf on. A follower that came two seconds late then cost the primary a second snapshot, and so did a relay's first follower.

| Option | Verdict |
|---|---|
| Let any near link join, and drop it if it proves slow | Not built. Each dropped reader would need a body of its own for the rest. |
| A relay packs stored leaves again for a slow link | Not built. An offset would mean two things under one id. |
| **It takes readers until a tenth of it is stored** | Chosen. That costs the slowest link about a fifth more, which is what sharing may cost anyway. It is at least 7 s at 30 GB, and 48 s at 200. A new reader that does not want stored leaves turns the body back. |

This was the suspect for [a crowd's seeding](crowd-with-encoding-relays.md) that took 368 s where an earlier build took 232, and **it is probably not the cause.** In the faster run all eleven followers began within 70 ms,
and shared one packed body, which arrived in 142 s. They then ended between 146 and 231 s, by their machines' speed. Eleven followers that began together on one machine also shared one packed body on the later build.
The slower run kept no logs of its nodes. One of its machines later had 26% of its time stolen, so the likeliest cause is its slowest follower. That is not proven.
A later run of that case, on 125101b0, seeded all in 180 s.

## Open

- A follower that comes after a tenth of a snapshot is stored cannot share it, and a relay cannot pass it on to such a one.
- Each new body trains its own dictionaries. A follower that has been seeded by very many bodies has no room for more, and compresses for itself again.
