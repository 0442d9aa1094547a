# The large runs of 0.5.0

All ran on one machine of 32 cores, beside other work, at a load average of 80 to 220. So they judge memory, answers and getting in step, and **their times mean little.**
Disks were images on a tmpfs. Each line is one run. "Beside" is a node's anonymous memory less its `--cache-mb`, at its highest sample, in MiB.

The helper that made them was cut off before it wrote them down. The lead took this table from its logs, which do not name each run's build or settings.

| Run | Result |
|---|---|
| `a_hundred_return_from_different_versions`, 1.2 GB, twice | Right: 9,911 and 10,199 reads, none wrong, nobody killed or behind. The primary had 99 and 143 beside. |
| The same with 43 MB, as it was being written | 6 wrong answers. The script can plant an error, but the log does not say whether it did. Untraced. |
| `bench crowd`, twice | No wrong answer, snapshot or kill. A third run did not end, and is untraced. |
| `bench convoy`, once | No wrong answer or snapshot |
| `bench field`, twice | The same. A third run did not end. |
| `a_burst_with_ships_behind`, with its first settings | A relay was [killed](bugs/a_burst_with_ships_behind.md). Two runs were right, with 114 and 63 beside at the relay. |
| `a_late_relay_is_killed_in_a_burst`, twice | **The relay was killed,** after that fix. One earlier run without a cap showed it with 263 beside, of which 230 were live heap. Open. |
| A last short run with two ships | Nobody was killed or behind, but the nodes had two root hashes just after the primary's restart. Untraced. |
