# Overwrites take four times the data

Open, as `overwrites-swell`.

- **Found by:** the tester of clients.
- **How it showed:** random overwrites of 200 or 600 MB that does not compress took the directory to 4 times the data, against the README's 2.5. It fell to 1.4 after a minute's rest.
- **Cause,** from the code and the runs below: with room to spare, a checkpoint waits for 128 MiB of log, or for 256 MiB of records or an eighth of those stored.
  Random overwrites of data in the cache touch most leaves by then, so each checkpoint writes much of the tree anew beside the old copy.
  Free segments for one more such checkpoint are kept, and the log comes on top. At 200 MB the tree took 244 MiB, the data file 661 and the log 184.
  These allowances are hundreds of MB whatever the data's size, so the ratio falls as the data grows. On a short disk, or with a small cache, checkpoints come sooner.
- **Not fixed:** earlier checkpoints would keep the bound, and cost writes. On the short disk, the same 200 MB took 156 checkpoints in place of 7, and 4.5 times as many pages.
  No change was built.
- **Test:** `tests/faults/limits/overwrites_take_four_times_the_data.py`.

These are single runs of a lone primary on tmpfs, on a very busy machine. Keys had 16 random bytes, and values 500. No commit was refused, and none took over 0.7 s.

| Data, MiB | Cache, MiB | Disk, times the data | Overwritten, times the data | Peak, times the data |
|---:|---:|---:|---:|---:|
| 50 | 1,536 | 20 | 4 | 5.17 |
| 200 | 1,536 | 20 | 4 | 4.25 |
| 1,500 | 1,536 | 8 | 0.8 | 2.54 |
| 200 | 16 | 20 | 1.9 | 1.63 |
| 50 | 1,536 | 2.5 | 4 | 1.94 |
| 200 | 1,536 | 2.5 | 4 | 1.92 |
| 600 | 1,536 | 2.5 | 1.5 | 1.93 |

The run at 1,500 MiB was cut short, so its peak may be higher. One of 1,000 MiB with a cache of 64 did not finish in 400 s. Nothing larger was run, and neither was a follower.
