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
| **Chunk by chunk: while the link carries 400 Mbit/s, or waits for the source** | Chosen. A link that fills up gets packed chunks again, so it is never the worse for a try. The planner did not change: a body that has such a chunk just takes no new reader. |

Only snapshots do so. On `freight` a delta would gain as much, but a leaf of random data with one changed value is forty times as large, and the source has no cheap way to tell.

The follower's inbox writes every byte a second time, which makes 11 minutes of that disk, against a target of 8. So such a body at first stayed out of it, and the figures here are from then.
But that broke the promise that a kill repeats at most 18 MiB: `killed_follower_repeats_more_than_promised` measured 42 to 48, in six runs of six. It had passed a whole run, probably because its
snapshot did not turn to stored leaves there. So the inbox takes them again. To do without it, the window must shrink and progress be saved every 8 MiB, which is untried.

A member's copy goes one piece at a time, and its rate includes the applying. So it tries stored leaves once, and keeps to them while pieces pass at 12 MB/s. That is about where the extra bytes cost as much as the processor time that they save. **It is tested in the simulator, and was not timed.**

Backups stay packed. One would be two to two and a half times as large for as long as it is kept, the node would save only a quarter to a half of its time, and 0.5.0 could not restore it.
A restore would take a third of the time, so an option may be worth having.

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

## Open

- A follower that comes over a second after another cannot share its snapshot, if that has turned to stored leaves.
- A relay that gets its first follower during such a snapshot cannot pass it on.
- Each new body trains its own dictionaries. A follower that has been seeded by very many bodies has no room for more, and compresses for itself again.
