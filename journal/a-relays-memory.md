# A relay's memory

## The problem

The manual gives a follower 128 MiB beside its cache, and a relay no more. In a burst with four ships behind, the kernel [killed a relay](bugs/a_burst_with_ships_behind.md) under that cap.

Its pages kept to the cache of 256 MiB: their pool peaked at 270. The rest was heap, 44 MiB with its ships in step and 101 with them away. By the code, kept steps may take 32 MiB of that at this cache, and twice
that while they wait for a file, and leaf patches 16. Encoders' chunks, the relay's own late steps and free memory in the arenas add to it. No profile split the heap into those parts. Each part has a bound, but nothing made their sum fit.

| Option | Verdict |
|---|---|
| Advise more memory | No fix |
| Shrink each part | Not built. Steps and patches that are dropped sooner cost late followers a delta, and each size was chosen against another bug. |
| Charge the bytes to the cache as they come | Not built. The pool of pages returns memory only after a minute, and a burst takes seconds. |
| **Take a fixed part from a relay's cache at its start** | Kept: a third of what is over 64 MiB, and at most 96. Relays with a cache of 32 MiB had peaked at 60 beside it, so I guessed that small caches need give nothing. That was wrong. |

## The cost

A follower with `--fleet-listen` caches fewer pages, even if it feeds nobody: 192 MiB of 256, and 1,440 of 1,536. That was not timed.

The sum is still not enforced, and **a relay with a cache of 64 MiB is still killed** in a burst of values that do not pack. [The runs](large-runs-of-0.5.0.md) say what was tried.
