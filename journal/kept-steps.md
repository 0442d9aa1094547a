# Kept steps: long paces, and returns by steps

## The problem

`--pace 11s` cost 4.4 times the bytes of `--pace 10s`. A chain holds its head for a whole pace, so only four paces of up to 10 s got one.
The others got deltas, which send each changed key and value whole. A budget that lengthens the pace would have spent itself faster.

## Options

| Option | Verdict |
|---|---|
| Hold each pace's base, on a shared ladder of versions | Not built. It gives the fewest bytes: for 32 s of `freight` at 300 MB, 2.2 MB against 2.7 either way below. But under random writes each hold soon costs a copy of the data, even for a slice of 0.5%. The budget then ends it, and the follower gets a delta after all. |
| Merge steps into one, without the base | Not built. Steps name cells by position, so merging them needs the trees. |
| **Seven fixed chains of up to 10 s. A longer pace gets the kept steps of one, or a delta if that is smaller.** | Chosen. Steps cost the same at every longer pace, and a delta's cost for each second only falls, so the lesser never rises. No version is held longer than before, and a pace can change at any time. |

The price is that a longer pace may save nothing but chatter, until keys repeat enough for a delta to win.

The delta's size comes from packing about a thousand sampled leaves. That took 6 to 43 ms, and was within 3% on seven workloads, 9% on three and 16% over on `long-keys`.
A delta is taken only if it looks a sixth smaller. Large values are counted, not sampled: a few leaves can hold most of the bytes.

## What is kept

The same sample decides what outstays the ring. It is taken each time the steps have grown by half. They stay for an absent follower
while they are under half of a delta (0.8 with a pace), and for a connected one up to 1.2 times. Only steps that pass go to files.
So by the table in [large-values.md](large-values.md), live steps of `freight` are not written, those of `counters` take 0.1 MB/s
and those of `documents` 0.3. A long pace writes at most its 10 s steps: 0.08 MB/s for `freight` and 1.7 for `uniform`, and once more
where a large step is spooled. These are computed from the steps' sizes, not measured at the disk.

The files do not outlive the process. That would need a format, and a rule for versions that a crash lost. Prints cover a restart where it matters most.

## Results

30,000 small edits in a minute, on real programs, in bytes received:

| Pace | 1 s | 10 s | 11 s | 30 s |
|---|---:|---:|---:|---:|
| First try | 152,721 | 204,040 | 131,719 | 131,677 |
| Final | 156,352 | 67,317 | 66,590 | 67,812 |

A follower that is loading gets the newest version, which is on no paced chain, and then joined its chain by a delta of a whole
10 s. Now the chain steps at once for it. I saw that in the simulator, and take it to be the first row's cause. Quieter links
came in between the two runs, so the rows do not show its gain alone.

## Wrong guesses, and limits

- I first let old steps win on the follower's time alone. A link whose speed is unknown may be thin, so now they must save bytes too.
- One change too large for a step (32 MiB, or 20 packed) breaks the chain, and that turn is a delta. So is the first turn after a change of source or chain.
- An hour's pace was run only in the simulator, and at a small load.
