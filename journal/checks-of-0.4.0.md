# Fuzzers, seeds, golden files and upgrades for 0.4.0

Someone who wrote none of the release's code made these checks, but for the seeds after 5eec4098, which the author of their fixes ran. They ran on a busy machine, so the times are upper bounds and the fuzzers' rates are low.

## What they found

| Found by | What happened | Cause | Change |
|---|---|---|---|
| `slices` seed 461002290 at a82519a9 | A ship would not start. | Its file `slice` had rotted, and it had saved abandoned records earlier. It took the damage for a change of token, and those records for another slice's. | It now mends a damaged mark. A missing one still stops it, since a whole follower that restored a slice's backup has none. |
| `cluster` seed 462000168 at dfdbb3ff | A restore jumped below earlier versions. | The simulator ran two restores in one microsecond. The second took the clock for stopped and went 28 days ahead. A rollback of the whole machine then erased all trace of that. | The simulator lets time pass. With a clock that really was slow, a [lower jump](../docs/internals/history.md) stays possible. |
| `slices` seed 462001502 at dfdbb3ff | A lost commit was reported. | None was lost. A restored primary died before it showed its jump, and a successor whose clock was 36 days slow jumped lower. The auditor took the highest jump for the latest. | The auditor |
| `cluster` seed 462004060 at dfdbb3ff | A resend got `UNKNOWN`. | The primary's disk was nearly full, so its oldest IDs left it, and then it lost power. That is by design, and nothing applies twice. | The simulated client allows it in that case alone, and the manual says so. |
| `group` seed 462002894 at dfdbb3ff | A silent member was not marked away. | It was not silent: the timer of an earlier fault had ended its isolation. | That timer |
| `cluster` seed 470000173 at 47b939c5 | Two versions were not on one history. | A replaced primary came back cut off, and skipped beyond its successor's jump: a [known limit](../docs/internals/limits.md). It was then fenced, and its followers reported a restore. | The auditor |
| `cluster` seed 470013065 at 5eec4098 | A promotion jumped below versions that had been shown. | A restored primary skipped to the time, and was lost before any follower heard of it. Its successor's clock was 18 s slow. No survivor could know. | None: [no rule prevents it](a-jump-below-lost-versions.md), so it is a known issue. The check is unchanged, and this seed still fails. |
| `cluster` seed 470021787 at 5eec4098 | The same | A wrong clock had put versions ahead of the time, and no survivor had heard of the last two restores. | None. It still fails. |
| `group` seed 470012101 at 5eec4098 | A commit got no answer in 20 s. | Both standbys' disks were full, and one was catching up. It took the same version from the primary again and again, and after each time said that it could sync. | [Fixed](bugs/full_standby_whose_refills_succeed_hangs_commits.md), after the runs of 5eec4098 |
| `cluster` seed 480006077 at b5d4df4b | A primary did not mend itself. | The hole in its log ended at a skip. | [Fixed](bugs/hole_just_before_a_skip_is_not_mended.md) |
| `cluster` seed 482003128 at 0b372722 | A primary went back to its former restore id. | Its spare header was from before a restore. | [Fixed](bugs/data_from_before_a_restore_brings_back_its_restore_id.md) |
| `cluster` seeds 481002965 and 481002988 with the mending's fix; 490010723 and 490011169 at 3bc66ca3; 510008811 and 510012218 at 8df53bb4, and there also 10152 and 9601154, from other runs | A jump went below versions that had been shown. | A clock had been wrong, and the command reached no node that knew of the last restore. | None: the [known issue](a-jump-below-lost-versions.md) |
| `slices` seed 490001466 at 3bc66ca3 | A ship was not in step after two minutes. | It was slow, and not stuck. Under stalls and a tiny budget for old versions, the ships' transfers kept ending early and took turns. With a longer limit it is in step about 7 s later. | None. The check is unchanged, so this seed still fails. |
| `slices` seed 510004077 at 8df53bb4 | A ship that had no data yet would not start. | Three of its few files had rotted, and none was left that began with Tidemark's mark. So it took the directory for another program's. Emptying that loses nothing. | None. This seed still fails. |
| The fuzzer `slice_news` | A forged definition was taken. | A hash stands in for Ed25519 there, and libFuzzer copied the right one from `memcmp`. | The stand-in |
| The golden slice | Its witness passed for a copy. | The tests' `roll_back` did not know that a slice's signed header is 32 bytes longer, and cleared the wrong bytes. | That helper |

## Seeds

The aim was 100,000 on the final code, which is 8df53bb4. Its two runs come to 100,070. Failures are in brackets.

| Code | Seeds from | `cluster` | `group` | `slices` | `ships` | `store` |
|---|---|---:|---:|---:|---:|---:|
| a82519a9 | 460000000, 461000000 | 4,100 | 3,100 | 3,100 (1) | 100 | 100 |
| dfdbb3ff, with the ship's fix | 462000000 | 6,000 (2) | 3,000 (1) | 6,000 (1) | 300 | 10,000 |
| 5b66ce0b | 463000000 | 3,000 | | 4,000 | | |
| 47b939c5 and 94162813, before `Store` was divided | 470000000 | 5,610 (1) | 3,276 | 3,825 | 104 | 12,500 |
| 5eec4098 | The next ones | 16,170 (2) | 9,261 (1) | 11,025 | 294 | 37,000 |
| b5d4df4b; `group` just before it | 480000000 | 8,000 (1) | 4,000 | | | |
| That, with the mending's fix | 481000000 | 4,000 (2) | | | | |
| 0b372722 | 482000000 | 3,520 (1) | 2,016 | 2,400 | 64 | 7,750 |
| 3bc66ca3 | 490000000 | 14,520 (2) | 8,316 | 9,900 (1) | 262 | 32,750 |
| 3335eae0 | 500000000 | 1,210 | 693 | 825 | 22 | 2,500 |
| 8df53bb4 | 510000000 | 20,240 (2) | 11,655 | 13,800 (1) | 368 | 46,000 |
| 8df53bb4 | 520000000 | 1,760 | 1,015 | 1,200 | 32 | 4,000 |
| Processor seconds a seed, over the first 100 | | 0.21 | 0.48 | 0.29 | 2.6 | 0.03 |

Seven more seeds hit the runner's limit of 120 s while they had little processor time. Each passed alone, and `group` seed 470001821 took 20 s.

## Fuzzers

All 90 targets ran for 60 s each at 5eec4098, from the corpora of earlier runs, and none failed. That made 8.6 million inputs, but the median target got
about 5,000, and the slowest that start a whole node under 400. So those are searched thinly. Two earlier timeouts came from a starved process, and their inputs take 0.1 s.

Twelve ran again on 98a0a307 with [stacks of patches](scattered-changes.md), the one later change to a stored format: `pages`, `record`, `bare_pages`, `scrub`, `header`, `segments`, `staging`,
`steps`, `blind_steps`, `source`, `uplink` and `cold_uplink`. Each had 80 s, from the corpus of a run of 40 s, and none failed. That made 917,000 inputs, of which `record` had 862,000, and the slowest 1,400.
No first input was made to hold a stack, so they may never have met a sound one.

These parsers are new or changed since 0.3.0. All 69 earlier targets still built, and 21 were added.

| Input | Had a target | Added |
|---|---|---|
| Slices | `slice_news`, `added_ranges`, `file_lists`, `slice_source`, `slice_uplink` | `slice_ranges`, `slice_definition`, `slice_mark`, `slice_steps`, `slice_ticket`, `slice_backup`, `slice_delta`; samples for `backup` and `token` |
| New frames, and old callers | `frame`, `source`, `uplink`, `prints`, `print_ranges`, `proxy_reply` | `outdated_caller` |
| Blind steps and pending leaves | `leaf_patches` | `blind_steps` replays a log of them, and `cold_uplink` feeds a running follower. |
| The inbox, witness and budgets | `inbox`, `witness` | `traffic`, `month_counts`, `copies`, `proofs` |
| Members | `member`, `group_message`, `founder`, `joiner` | `pair_founder`, `pair_joiner`, `parcel` |
| The archive | `archive_name`, `archive_note`, `when` | `archive_base`, `archive_delta` |
| Users and regions | `users` | `settings` |
| Redis's requests, patterns and cursors | `request`, `pattern`, `integer`, `json` | `transaction` runs them on a store. It checks that a user neither sees nor changes other keys, and that the log replays to the same root. |

These have no target:

- The files of kept steps. Only the process that wrote one reads it, with its checksum in memory, and the content is frames.
- The arguments of `HELLO`, `CLIENT` and the operators' requests, which are parsed inside a connection.
- The meaning of a settings file's options, which needs the whole command line.
- Code behind a signature, such as the use of leaf patches from a link. `blind_steps` reaches that code from the log, which has no signature.

## Golden files

`tests/golden/0.4.0` has all that 0.3.0 has, but for the files that are no longer written. It adds:

| Folder | Formats |
|---|---|
| `sliced` | A log with `APPEND`, `INCRBY` and `ADD`; both copies of a definition, and one that was learned from a ship; a slice's directory, witness, token, ticket, backup and delta file; a backup with definitions; an archive; both counts of a month's bytes |
| `interrupted/blind` | Logged steps with leaf patches, and a chunk of format 4 |
| `interrupted/inbox` | An inbox |

They were written before the last changes, and all of them, with the earlier releases', pass their tests at 5eec4098.

The first `blind` held no patch, which its test showed by reading as many pages with patches as without. Only a step that was encoded from its very base gets them.
Likewise only a renamed large value gives format 4, and one that is edited in place does not. The noise in `member-room` and `ballast` is not kept.

## Upgrades from 0.3.0

`tests/e2e/test_upgrade.py` had the last two rows, and gained the first two. For this table each case ran once at 5eec4098, with one more client that
sent 15,000 commits a second. Every acknowledged commit was there afterwards, and no follower took a snapshot or a new restore id.

| Upgrade | Cases | Commits acknowledged | Longest pause in commits |
|---|---|---:|---:|
| A lone primary, a relay and a follower, with a ship away | 4 orders | 1,065,000 | 1.4 to 2.4 s |
| A follower killed with part of a 40 MB delta staged, which it does not fetch again | It, the primary, or both upgraded | 419,028 | 0.1 to 2.4 s |
| `--sync-followers` into a pair, and then a takeover | 1 | 141,000 | 1.4 s |
| A group of three with etcd, and then its primary killed | 1 | 195,000 | 3.1 s |

The group's pause lasts from the second member's upgrade to the third's, which here followed at once. An earlier run of all nine also passed, with pauses of up to 2.6 s.
