# Surveys

A source looks at its tree to choose between steps and a delta, to find large values, and now to price a shared floor. Each look was a job of any length,
posted by any follower at any time, which captured a version. That was four bugs.

| Option | Verdict |
|---|---|
| Let a hold's end cancel the queued job | Bounds memory only by the whole budget for holds, which is one more cache. Disk and workers stay taken. |
| Finish each survey, and keep its result for the next call | Up to 16 MiB of ranges for each absent follower |
| Skip the survey whenever a body can be shared | A ship would get whole documents since another follower did. |
| Estimate from a fixed sample of leaves | Misses a few large documents among many small changes, where patches gain most. |
| **Run in parts, each on the newest version** | Chosen |

A survey only guides a choice, so it needs no consistent version. It keeps a key, and so holds nothing between parts. It ends when its owner drops the ticket.
One part runs at a time. The oldest survey has every other turn, and the one that has had fewest has the rest, so a follower just out of step passes a crowd.

The estimate of large values reads every changed parent of leaves, and a share of the leaves that halves after each 512. All leaves are read only once it is known that prints could pay and would fit.
A body for which that was disproved is marked, and those who can share it skip their surveys.

## Sharing by bytes

Numbers of commits still propose whom a body may serve, since they cost nothing. A survey of the floor then confirms it: the stamps of a sample of its changed cells say how
many bytes date from before any base. Two separate estimates would each be off by a fifth, which is the whole allowance. A running count of bytes by version is lost at a restart.

## What it costs

- A follower that might share an earlier floor waits for about 2,000 page reads first, once for each floor.
- A large value that is first edited during a long survey, behind its key, travels whole.
- How stale a body may be is still judged by commits.
