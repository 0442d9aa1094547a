# A cold follower stays behind, and memory in a burst

Both were seen [at 200 GB](../at-200-gb.md), and had no test. Each now has a script in `tests/faults/large`. **Neither shows its bug,** so nothing was fixed.

| Script | Result, on a machine with a load average of over 100 |
|---|---|
| `cold_follower_stays_behind`: 3 million records, off for 45 s | In step after 54 s, and 0.4.0 after 85. With 6,500 changes a second for 4,000, after 69 and 74. |
| `burst_with_followers_behind_swells_the_nodes` | 119 to 130 MiB beyond the primary's cache, and 71 to 84 beyond the relay's, in three runs. The clients got only 3,000 to 5,000 overwrites a second, which is hardly a burst. |

The second needs a run on an idle machine before it can join the usual tests.
