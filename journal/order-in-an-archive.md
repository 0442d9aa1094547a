# Order in an archive

A file's id is its writer's running time, so that no wall clock can expire it. Readers also took ids for the order of history, and for names. But they start again in an empty
directory, and a copy that keeps deleted files then has two runs of them. Two scripts lost data that way.

| Option | Verdict |
|---|---|
| Put a random name of the run in each file's name | Leaves the mixed copies of 0.4.0 as they are, and does not say which run is the later. |
| Start ids at the wall clock | A wrong clock would order and expire points, which ids were meant to prevent. |
| Always order by version | Wrong in one case: the archive also follows a fork to a lower version. |
| Order by version, raised along each file's link to the one before | Fails once a file in between has expired. |
| **Keep ids, unless the files show that they started again; then order by version** | Built. It needs no new names, and reads old copies. |

Ids have started again if one comes twice, or if a point's own past, or a version that it abandoned, comes after it. The reader then shifts the later run's ids, in memory only,
so the plan and expiry work unchanged. A writer in such a directory goes on above the shifted ids.

A parent is found by its whole name, and each delta's signed base is compared with its parent's state. So `verify` lists only chains that `restore` accepts.

Choosing a point had three more faults, and one rule settles them: where the words may mean two states, refuse and name both. For a clock that went back by D,
I first meant to refuse every later time. That would have cost `--at 20m` for a month after one step of NTP. It now refuses from the earliest time that was shown twice,
until D after the latest moment at which the clock can have gone back. Beyond that, times are the primary's, as the manual says.
