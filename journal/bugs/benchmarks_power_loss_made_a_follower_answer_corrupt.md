# The benchmark's power loss made a follower answer CORRUPT

- **Found by:** a whole CI run on a starved machine, in `test_real_size_measures_each_part_and_shows_where_the_time_went`.
- **How it showed:** one read in 88,543 got `CORRUPT the data file is damaged at byte 4377130`, with no damage injected. The follower ended with the primary's root.
- **Cause:** the benchmark sent SIGSTOP and shut the file system down at once. SIGSTOP takes hold only when one chosen thread gets a core. Until then the others go on serving, and their reads fail with EIO.
- **Evidence:** with the stop held back and half a second between the shutdown and the kill, the benchmark got the same answer in 3 runs of 3, and in 3 of 3 on nodes of 0.5.0.
  With a real SIGSTOP and a starved main thread, 0.5.0 gave it in 5 cuts of 12. The failed run left no logs of its nodes, so that very answer cannot be dated.
- **Fix:** SIGKILL, and then the shutdown without waiting. SIGKILL marks every thread before it returns. The same 6 widened runs then had no wrong answer. No answer is excused.
- **Not taken:** waiting until the process has stopped. A sync under way would finish first, which makes the power loss milder.
- **Wrong guess:** stale caches, since freed segments had just ceased to be swept from them. But this message comes only after a read straight from the disk has failed too.
- **Left:** `power_loss` in tests/faults/faults.py also sends SIGSTOP first. A script that judges answers during the cut would meet the same race.
