# Memory beyond the cache

## The problem

The field case allows a follower 128 MiB beyond its cache, and the primary 256. In the first quiet runs of this release at 12 GB, the kernel killed a follower in one run of two,
and later the primary in one of five. No test had shown either, since both overruns grow with the cache, and tests have small ones.

## The follower: pending leaves

Pending leaves had pools of small frames. The cache counted them, and gave up pages for them, but those 4 KiB frames stayed in their own pool. So each pool grew to its own peak.
In one blind tail the process went from 459 to 537 MB with a full cache. The system's cache was squeezed by as much.

| Option | Verdict |
|---|---|
| Keep the small frames' recent peak out of the cache (b064b243) | What we had. It comes too late, since the large pool has already reached its peak. |
| Return the freed frames to the system at once | Not built. A frame is 64 bytes more than a system page, so with half of them free only a quarter of the memory could go. |
| A fixed share for each kind | Not built. A cold follower wants nearly all for pending leaves, and a warm one for pages. |
| Append to a block, and never reuse a place | Not built. Hot leaves are replaced eight times a second, so most of it would be waste. |
| **Cut small frames from pages of the one pool** (168ded72) | Chosen. A checkpoint starts new blocks, or a few later leaves would keep most of the old ones. |

The follower's peak fell from 640 MB, which is its cap, to between 579 and 586. 0.3.0 has 580. Those peaks are of the process after its last restart, in the whole field run, which also had a fix to the checkpoint's reads.

## The primary: a burst with a follower behind

It was killed while the benchmark aged it, at several times the usual rate. With no cap, and at 51,000 commits a second, it peaked at 1,166 MiB with a cache of 960.
I had blamed the kept steps, but those go to files. About 90 MiB were old pages that views held, of which [128 MiB were excused](the-convoy.md) from the cache. The heap had grown by 80,
which I take to be mostly leaf patches: the last 20 s of them are kept in case a follower crashes, up to an eighth of the cache.

Now 64 MiB are excused, which is where a body's target goes to a file anyway. Patches take at most a sixteenth of the cache, which is still twice the tail of a return in the field case.
Charging both to the cache would be exact, but the pool returns memory only after a minute.

### Where it goes

One burst of 290 s at 40,000 commits a second, with one late follower, had its mappings read each second. The process peaked at 1,108 MiB. Pages and cached records together stayed at about the cache's 960.
The heap grew from 39 MiB to 147, of which patches may take 60. Three more bursts peaked at 1,085 to 1,104. Old and unsaved pages together once reached 688 MiB, which is all that pages had, so I expect
several targets at once to pass it. **That is not bounded, and has no test.**
