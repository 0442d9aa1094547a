# A depot's return: what kept it from its link's speed

## The problem

[Blind steps](blind-steps.md) and [the patient encoder](the-long-body.md) had never been through a return at 12,000 MB. The first two, on a quiet machine, took 47.8 and 45.3 s at a82519a9, against
27.7 and 28.3 for 0.3.0 beside them. Single reads waited up to 4.4 s. The target was 21 s, and at size 1.15 times what the link needs for the body.

I expected to have to redesign the tail. The causes were smaller, and most lay in how the disk is asked.

## Method

A throwaway variant of `bench field --age 0.25` kept a copy of the follower's directory, and repeated the return from it, with the field's caps and packet link. It printed each second's
link bytes, reads and processor time. The follower had just been started, and so had the primary after each change of build. Each run added its commits to the next one's body.

**The machine's load average was 70 to 200 on 32 cores,** and each figure is one run. So trust what the traces showed, and not small differences of time.

## The causes

| What the trace showed | Cause | Change | Its own gain |
|---|---|---|---|
| At the first checkpoint after the body: 2,750 reads a second of 6 kB, and no processor time, for 2 to 4 s | A read with `RWF_NOWAIT` that misses **starts the device's read** (Linux 6.18). A checkpoint asks so for records that it can do without, and queued thousands, past any pace. | It asks `mincore` first (6d3522ff). | The longest read fell from 4.05 and 1.50 s to 38 and 44 ms. |
| An idle link and follower for 6 to 8 s at a body's end | The pace was set to 32 reads a second, and once to 7. It counted only hints, and the last walk mostly reads without them. | A jam counts for at least 3/4 of what the disk lately served (1c6f3899). A walk's own reads count (fd74b011, a549a7d9). | At 40 GB the body was applied 1.6 to 2.7 s after its last byte in six runs, against 9.6. But the old code too was spared in most runs, and the two were not timed apart. |
| The link at 2 to 3 MB/s, with the encoder paced to 1,100 reads a second on a disk without a limit | One read of 8 ms in each quarter second was a jam. Among thousands, some always wait that long for a core. | Waits count only above 2% of the reads (d13b9726). | A body of 360 MB arrived in 67 s, against 77 s for 345 MB. That includes BBR's row. |
| The link at 3 to 5 MB/s during the booking index | Only 16 patient reads were under way. I infer that the walk overtook its hints. | 64, until others have had to wait (6573cf50) | Seconds 3 to 5 carried 17.3 MB, against 11.9. With no patience at all it was 17.0. |
| BBR in its start-up in mid-body, with 11 to 27% of the packets sent again | Every 10 s it sends four packets a round trip, to time the route. [Our watch](the-convoy.md) took that for a stall, and restarted it. | No restart just after it has been at speed (52621782) | 1.1 and 1.2% at a loss of 1%. One later run, which had a second delta, still had 12%. No time was seen to be gained. |
| In step 5.3 s after a kill, but 20.6 s after a power loss | A primary whose only follower had been gone for 4 s stopped making steps. | It goes on while it makes patches, for 20 s (486160a2). | 6.7 and 7.2 s |

With the first row, and pending leaves' frames cut from whole pages (168ded72), three runs of the whole case on a quiet machine took **22.8, 22.8 and 23.0 s** and 124 MB. Their commit p99 was 5.1 to 8.3 ms, against a calm 4.2.
In a fourth the primary was killed during the ageing, probably for memory. [The figures of the release](figures-of-0.5.0.md#the-field-case) are of later code.

## At 40,000 MB

In the order in which they ran. The link carries 5.98 MB a second. None of 227,392 checked answers was wrong.

| Build | Body, MB | The link needs, s | Arrived, applied after, s | In step, s | Times the link | Commit p99 before, during, ms | Read p99, longest, ms |
|---|---:|---:|---:|---:|---:|---:|---:|
| 6d3522ff, with 64 under way | 345 | 57.6 | 76.6, 9.6 | 104.1 | 1.81 | 11, 23 | 15, 60 |
| d13b9726 | 360 | 60.2 | 67.3, 1.8 | 83.7 | 1.39 | 13, 17 | 9.4, 41 |
| 19aeb344 | 374 | 62.6 | 78.4, 2.7 | 98.3 | 1.57 | 18, 25 | 11, 53 |
| That, with a second delta | 382 | 63.9 | 75.4, 1.9 | 94.3 | 1.47 | 21, 23 | 9.8, 185 |
| **486160a2** | 393 | 65.7 | 74.9, 1.7 | 93.0 | 1.42 | 37, 29 | 9.5, 37 |
| Before, a82519a9 | 410 | 68.6 | 77.3, 1.5 | 168.9 | 2.46 | 21, 19 | 11, 6,600 |
| a549a7d9, with test suites on the same cores | 429 | 71.8 | 134.5, 1.7 | 165.7 | 2.31 | 117, 47 | 12, 41 |

In the last the encoder could not fill the link. I put that down to the cores that it lacked, and did not run it again.

Two more runs were given the body of the run before, which was still spooled. Its target was minutes old, so a second delta followed, and they took 95.5 s at 486160a2 and 113.2 at a82519a9.
They show the body with no encoder in its way: 393 MB arrived in 69.1 s, and the follower kept up.

After a kill the follower served in 3.4 to 3.7 s, and was in step after 5.2 to 6.0.

## What did not help

| Idea | Result |
|---|---|
| A second delta in place of the blind tail: a factor of 3, not 12 | 78 s of commits were 14 MB, but took 13 s to stage, with the disk near its 125 MB/s, and 3 s of blind steps after that. Blind steps alone take 16 to 17 s. It saves a sixth of the return's bytes and no time, and readers wait longer. The 12 stayed. |
| Reading the patches of a body's dropped leaves in the order of the file (19aeb344, removed in 2167682e) | About as many reads, and 2.7 s against 1.8 |
| A third staging thread on two cores | 0.9 cores were used, against 1.1. On the busy machine the kernel often kept all of them on one core. |
| Keeping the tail's steps in a file while the body is applied | Not built. At 40 GB the body now ends under 2 s after its last byte in most runs, and the 8 MiB in memory cover 1.4 of those. The follower also takes 1.5 of its two cores for blind steps at the link's speed, so it could not work off a file much faster. |

**A mistake of mine:** fd74b011 counted a read by hinting at it first. A file system that reads past its cache then probably reads twice. `faults/fleet/returning_follower_holds_up_commits` has one, and allows a commit p99 of 2 s.
I first blamed the pace's new rules, and variants without either or both failed in 7 runs of 14. Up to 13 copies of the script ran at once, on the busy machine:

| | Runs | Median p99, s | Over 2 s |
|---|---:|---:|---:|
| a82519a9 | 14 | 0.69 | 1 |
| 486160a2 | 12 | 1.17 | 3 |
| **Counted without a hint** (a549a7d9) | 13 | 0.58 | 1 |

## The limit that remains

**Both targets are missed, and 1.15 is out of this design's reach.** Blind steps take 1.05 MB for each second of commits, which is 18% of the link. With a link that never waits, a return
therefore takes 1 / (1 − 0.18) = 1.21 times the body's time. At 12,000 MB that and connecting make about 21.6 s. The 83.7 s at 40 GB were:

| Seconds | What |
|---:|---|
| 60.2 | The body's bytes |
| 14.6 | The tail's bytes |
| 2.4 | BBR's probes of the route, at 0.3 s in every 10 |
| 1.4 | Connecting, and TCP's start |
| 0.7 | The body's last walk |
| 4.4 | The rest: mostly an encoder that is slower than the link where there are many pages for few bytes |

For 1.15 the tail would have to be under 0.8 MB a second, with nothing else lost. The leaves' hashes and the ordinary chunks alone are 0.7. So the hashes of leaves that a later step changes again would have to be left out,
which needs steps that span many seconds, made and signed by the primary.

Nothing above 40 GB was run with these changes, nor a delta that changes 40 GB. The 30 s of staging after the last byte at [120 GB](the-long-body.md#what-limits-it-at-120-gb) may have been the pace's fault, but that follower's disk was also at its limit of bytes.
The commits' p99 on a primary with a rationed disk was measured again only by the fault script.

## Against 0.3.0 at 5,000 MB

Alternated three times, there is no gain at this size.

| | Seconds | MB | Commit p99, ms |
|---|---|---:|---|
| bd0e122 | 9.94, 9.77, 10.12 | 44.6 | 2.0, 3.0, 4.0 |
| 689b010c | 9.68, 11.51, 9.68 | 51 | 5.2, 3.6, 4.8 |

## Steps in a file

This was built after all (83b7aef1). In a return of 26.8 s at 12,000 MB on five cores, the body was applied 3 s after its last byte. The window of steps filled, and the link stood still for 1.6 s and took 0.8 s to regain its speed.
Now steps behind a long body first take the memory that its unpacked chunks had, and then a file of up to half its size. The protocol did not change.

These are the [alternated returns](commits-during-a-catch-up.md#the-stall-of-200-ms-in-the-field-case) after a tenth of a shift, whose body of 19 MB takes 10 to 12 s to apply.

| The follower's disk | Build | In step, s | Of that, after the body |
|---|---|---|---|
| 125 MB/s | 960cd6b6 | 11.3, 10.9, 11.1, 12.0 | 1.3, 1.1, 1.3, 1.4 |
| | With the change | 10.9, 11.7, 11.0, 12.3 | 1.2, 1.2, 1.3, 1.4 |
| 80 MB/s | 960cd6b6 | 13.3, 14.2 | 2.3, 2.2 |
| | With the change | 11.1, 12.5 | 1.1, 1.4 |

The link no longer stood still. **That gained nothing with the field's disk,** and about a second with the slower one, in two runs each. These tails were short enough for memory, so the file
itself has only its tests, and no timing. It is for sizes where staging outlasts the link by minutes.

Not built: blind steps of 2 s for the tail, from a paced chain. I reckon a quarter fewer bytes of tail, or 1 s at 12,000 MB, for a second set of patches and 130 MB of held pages on the primary.

**83 MB is out of reach.** The body alone is 101 MB, and 82.5 from an exact base, which the primary would have to hold for each absent follower. The tail adds 22.
