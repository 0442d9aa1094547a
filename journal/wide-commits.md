# A limit on the pages of one commit

A commit is applied in memory as a whole, and a key in a cold leaf costs a copy of that leaf. So 64 MiB of small
scattered keys could need tens of GB, whatever `--cache-mb` said.

| Option | Verdict |
|---|---|
| Limit the number of keys | It would refuse dense loads, which are cheap. |
| Write pages out during the commit | Not built: an abandoned commit would then have to take back places on disk. |
| Count the pages made, and refuse past a bound | Chosen. A commit that fails half way was already dropped from its batch cleanly. |

The bound is eight times the largest commit, or the cache if that is more. The test covers ascending keys of 3 and
1,024 bytes with values of 0 to 100,000 bytes, at a 256th of the real size. Replay has no bound, because the cache may
be smaller after a restart. Loaders fetch no more leaves than the bound, or they would read every leaf before the
refusal. Threads that share a batch count no pages, so a commit of more than a quarter as many keys does not use them.

One run each on a busy machine, with a cache of 64 MiB and a commit of 350,000 keys, each in another leaf:

| | Result | Time | Peak resident memory |
|---|---|---:|---:|
| Before | Committed | 2.4 s | 1,597 MB |
| After | Refused | 2.5 s | 634 MB |

Commits that one network thread hands over together used to form one batch, in which each had the bound to itself. The
pipeline now splits such a call wherever its keys pass a quarter of the bound, so a checkpoint can come between the
parts. Splitting at the batch's much lower cap on edits would also have changed the path of ordinary loads.

A range deletion lists a large subtree by its root: bugs/range_delete_keeps_memory_for_each_page.md.
