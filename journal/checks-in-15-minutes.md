# All checks in 15 minutes

`make test` took 32 to 55 minutes on 32 cores, and a plain build 34 to 41 processor-minutes. The aims were 15 minutes, and 15 processor-minutes.
All figures here are from a machine of 32 cores that other work kept at a load of 25 to 220, so they are processor time unless they say otherwise.

## Compiling

`src/group`, 46 sources, one run each:

| Sources in a batch | Seconds | The longest batch |
|---|---:|---:|
| 1, as it was | 223 | |
| 1, with a precompiled header | 152 | 10 |
| 6, with it | 79 | 13 |
| 12, with it | 71 | 21 |
| **12** | **73** | **22** |
| 12, with a larger heap for g++'s collector | 65 | 20 |
| 23 | 61 | 31 |
| 46 | 52 | 52 |

A precompiled header adds nothing to batches, and would need ccache to be less strict. The larger heap takes 1.3 GB for each compiler, and clang-tidy does not know the option.
Twelve keeps an edit of one file at about 20 s. CMake's own batches go by position, so one new file would move all later ones and empty the cache. Ours go by a hash of the name,
and move only when a target gains a batch.

About fifty file-local names had to change. Three other things broke:

- `tests/replica` had a `tidemark::Body`, and so has `src/fleet`. Each batch is one object of its library, so the test program now linked both, and crashed. `tools/check-names` reads the tests' headers too.
- A planted bug replaced one object. It now replaces the batch, which costs about 12 s for each.
- g++ 12 gives `-Wmaybe-uninitialized` and `-Warray-bounds` inside the standard library where it inlines across sources. Both are off.

Release 0.5.0 is built by the same rules, at `-O1` and without its benchmark: about 9 minutes, where four releases took 80.

The ASan build stays at `-O1`. On two batches `-Og` took 29 and 35 s against 43 and 54, but the tests that it builds cost twice as much as it does, and would slow down.
clang took 31 and 37 s, and is worth a try. It may evaluate arguments in another order, which changes what a seed does.

## clang-tidy

It spends its time in the libraries' headers, so it now reads batches: 19 s for twelve sources. Five planted mistakes in a batch were all reported.
That no longer shows that a source compiles alone, so `tools/check-includes` parses each: 2.1 s, or 1.25 s with the commonest standard headers precompiled.
It therefore misses a source that lacks one of those eleven includes. Delayed parsing of templates gained nothing.

## The schedule

The fault scripts were thought to use under two cores. 904 of them took 334 minutes by the clock and 52 of processor time, and wrote 150 GB. 64 at once took 6.5 minutes,
about 10 GB of disk, and had one failure, below. So their sleeps now overlap with other work, and shortening them would gain nothing: the whole is bound by processor time, and by the disk.

| Step | What runs |
|---|---|
| 1 | The programs are built |
| 2 | The timed scripts, beside the tests' build and `check-includes`, which are in the idle scheduling class |
| 3 | The end-to-end tests, beside the sanitizers' builds and clang-tidy, in that class too |
| 4 | The other fault scripts, one for each core, beside the C++ tests, which are niced, and the few end-to-end tests under sanitizers |

At first steps 3 and 4 were one, with two scripts for each core. [The disk could not take that](#the-disk-is-a-limit-too).

The timed scripts used to run last, on an almost idle machine. Beside compilers they cost no time of their own, so none had to be rewritten to count instead.

| Part, each run by itself | Processor-minutes |
|---|---:|
| The programs, and the C++ tests' build | 20 |
| Release 0.5.0 | About 9 |
| The ASan build, and the TSan build | About 43, and under 18 |
| `check-includes`, and clang-tidy | 21, and about 17 |
| Timed scripts | 12 |
| Other fault scripts | 50 |
| End-to-end tests | About 43, of which planted bugs take 13 |
| C++ tests | 16 |
| Tests under ASan | 85 |
| Tests under TSan | About 20 |

That is about 355, so 32 cores need at least 11 minutes. **Beside a load on half of them it cannot take under 22.** The longest test, the history checker's run of all faults, takes 7 minutes.

ThreadSanitizer no longer builds `tests/fleet`. A preloaded `pthread_create` showed that none of its tests starts a thread, and its first hundred took 20 minutes by the clock.
Five suites of the store and the replica start none either, and took two thirds of the rest, so they are not run there. What is lost is the check of the order of locks on those paths.

What stands in the way of a quicker run is the C++ tests under ASan. Their profile is flat, with under a third in the sanitizer's allocator, so only fewer seeds would save much.

## Scripts whose check changed

| Script | Change |
|---|---|
| `seats/removed_member_elects_a_rolled_back_primary` | A group that waits was counted as right. The script now orders a takeover, and requires every acknowledged commit. The new standby is in step before the old one is removed. |
| `members/group_cannot_be_founded_again_after_dissolve` | Any status with "etcd" was counted as right. The status must now name the key, and once that is deleted the group must be founded and hold its data. |
| `links/small_burst_earns_a_second_credit` | 50 tries, not 10. **It still shows its issue by chance**, in about a third of tries on an idle machine and fewer on a busy one, where ten once missed. |
| `fleet/slow_followers_hold_up_synchronous_commits`, `fleet/slow_followers_that_come_in_turn_hold_up_commits` | The same limits and load, on tmpfs. They judge a wait for links, and not for a disk. They were not run again with their fixes taken out. |
| Every script of a known issue | It must fail. Those in `large` have not been run since. |
| `full-disks/slow_pipeline_gets_nospace_within_the_margin`, `transfers/paused_follower_is_denied_its_patches` | The same check, but among the timed scripts |

## Failures

In two runs of the fault scripts and one of the timed ones, at four to seven times as much load as cores:

| Script | Cause |
|---|---|
| `full-disks/slow_paced_step_fills_the_primarys_disk` | The product: work whose hold had ended kept its versions until it noticed. Since fixed. |
| `tools/full_archive_never_expires_a_point`, once in seven | **The product,** [since fixed](bugs/archive_that_a_new_base_fills_stays_full.md). While a base is fetched, small deltas go on from the old chain. The last of them is then the newest point, which always stays, with all that it needs. If that chain and the base fill the disk, no delta fits again. |
| `transfers/paused_follower_is_denied_its_patches`, once in four | The starved follower took no blind step for 35 s while its lag grew to 21 s. **Why the source waited so long is not known.** |
| `full-disks/slow_pipeline_gets_nospace_within_the_margin`, once in seven | It did not show its issue. The starved pipeline took 29 s, not 10, which seems to let the cleaner keep up. |
| `surroundings/witness_wears_the_system_disk`, once in seven | A ratio of 3.02, where 3 is allowed and 2.85 is usual. Late versions give a canary's renewal a sync of its own. |
| `fleet/slow_followers_hold_up_synchronous_commits`, and in a whole run `fleet/slow_followers_that_come_in_turn_hold_up_commits` | Commits of 8 MB took 5.4 and 5.7 s, where 5 is allowed. With no other timed script beside them they take 0.4 to 1.3 s. The likely cause is their three syncs on a disk to which those scripts write 30 GB. That is not proven. |
| `fleet/outdated_source_is_left_alone` | At `-O1`, release 0.5.0 no longer held the text that the script edits. That source is built at `-O2`. |

Two of the library's tests also failed under ThreadSanitizer, for a leaked thread. They had lasted long enough for a spare thread to retire, and the last to retire
is joined only when its pool ends, which the library's never does. A program that commits and then sleeps shows it. It costs one stack, so `tests/tsan.supp` allows that report, for the library only.

## The first whole run

It missed the aim: over 18 minutes, with the plain build cached, beside other work at a load of 70 to 215. No run on an idle machine has been made.
Besides the timed script and the two leaks above, these failed, and are **open**:

| Test | What is known |
|---|---|
| `test_real_size_measures_each_part_and_shows_where_the_time_went` | A follower that had been restarted three times answered `CORRUPT`, and nothing had damaged it. |
| `test_commits_take_turns_with_valkey` | At 2 commits a second, the printed rates are too coarse for its check of their ratio. |
| `test_real_size_fails_if_the_follower_never_gets_in_step` | The benchmark failed without the figure `in_step`. Not traced. |

## The disk is a limit too

Three more failures of that run had one cause: 64 fault scripts and the end-to-end tests wrote to one disk at once, and a sync took tenths of a second or more.
No latency of the disk was recorded, so that is read from the nodes' logs, and from the trials below. The C++ tests and clang-tidy already ran at a lower priority.

| Test | What happened | Change |
|---|---|---|
| `test_a_group_keeps_its_promises_under_faults[3-False]` | The heir stood twice in 1.8 s and did not win. The old primary stood again, and took commits 4.0 s after it had stepped down. The driver stops at a failed command, before its last reads, so `converge` saw -1. **The group had not stalled.** | The schedule |
| `group/commit_too_large_for_the_standbys_ends_the_primarys_pin` | After 3 minutes it was still loading, and its primary rightly said that its disk did not answer. | Its three ext4 images are on tmpfs, and it takes 29 s. Its subject is room. |
| `full-disks/nospace_takes_many_seconds_with_no_free_segment` | It must fill its disk before the first checkpoint, which is due after 20 s. With a pause of 35 s there, overwrites find room for ever, on 0.5.0 too. The failed run left no log, so this is the likely cause, not a proven one. | It loads with `nobarrier`, and is timed with barriers, as before. After 1,000 commits it fails and says why. |

The last has not slowed: in 12 runs each, in turn, its three refusals took 0.5 to 0.6 s, and 0.5 s on 0.5.0. It stays on a real disk, since its bug needs an ext4 that is slow to refuse.

**A switchover failed on disks that were slow enough,** until [a later fix](bugs/switchover_on_slow_disks_times_out.md). With each member's syncs delayed by `strace`, three switchovers each, the same on 0.5.0:

| Delay of a sync | A commit | A switchover |
|---:|---:|---|
| 50 ms | 0.2 s | 0.8 to 0.9 s |
| 150 ms | 0.8 s | 2.2 s |
| 300 ms | 1.4 s | `TIMEOUT` after 4 to 5 s |
| 600 ms | 2.5 s | `TIMEOUT` after 5 s |

The group took commits again before each next try. An heir waits 0.3 to 0.45 s for its first votes, which wait for the voters' disks, and the old primary waits 0.75 s before it may stand again.
Waits that follow the measured time of a sync would be the thing to try.

Not taken:

- **The idle class for I/O.** `mq-deadline` can hold such a request for 10 s, and a server may need a block that it has locked. It also does nothing about the scripts' own writes.
- **Heavy writers apart.** The ten heaviest scripts write only a quarter of the bytes.
- **All scripts on tmpfs.** Many depend on a page cache, or on a sync that takes time, and might pass without showing anything.

The new schedule should take about 21 minutes, which misses the aim by more. That is reckoned from the lanes' times, and not measured.

## The first run that passed

At 68eb3053, with the three suites of servers in turn, `make test` passed in a fresh clone in 18 minutes. Part of ccache was warm, and other work shared the machine at first.
The steps took 3, 6 and 8 minutes. In the last, the fault scripts ended about a minute after the tests under ASan.

At 78ba3f75, on an idle machine with an empty ccache, it took 18 minutes too, and failed one test: `slow_pipeline_gets_nospace_within_the_margin` again did not show its known issue.
That issue is a race between the pipeline and the cleaner, so a strict mark on a single run was wrong. A known issue's script now runs until it gives a wrong verdict, at most 12 times, and
12 right ones fail the test. Of 16 copies side by side, only 7 showed that issue, so five runs would miss it one time in twenty. No script changed, and one that must pass still runs once.
A second reading, model-labelled, found that a fix is still noticed, but not an issue that only becomes rarer.

## Less work, but still not 15 minutes

By the release of 0.6.0 a whole run took about 19 minutes and 28,000 processor seconds, in steps of 2.6, 6 and 9.7 minutes after the programs' build.
The savings below come from that run's log, or from single trials on a busy machine. Under ASan and TSan, times are by the clock, with 16 tests at once.

| Change | Saves, s | What it costs |
|---|---:|---|
| `tests/sim` and `tests/fleet`, 899 tests, run under ASan and no longer in the plain build too | 1,430 | Those runs at `-O2` and with the page pool, which ASan's build turns off. Every other suite has both, and `make test-unit` still runs all. |
| ThreadSanitizer leaves out 34 more slow tests, in which a preloaded `pthread_create` saw no thread | 1,170 of 4,220 | It can see a wrong order of locks on one thread, and only quicker tests now show it that. The list is kept by hand. |
| ASan notes 6 frames of each allocation's stack, and keeps freed memory | About 10%, or 700 | Shorter stacks for where a block was made and freed, and up to 300 MB more for each test. A planted leak and a use after free were both reported. |
| The fuzz targets share 7 processes, not 114, and so the simulated run of 5 s that gives their samples | About 250 | |
| A planted bug's run ends at the first failure, and its link leaves out debugging sections | Not told from the noise | |

Two changes only move load away from real servers. `check-includes`, 1,450 s, ran beside the timed scripts, and now follows the C++ tests in the last step. The planted bugs, 800 s, ran at the priority of the end-to-end tests' servers, and are now niced.

**What stands in the way is the fault scripts' own time, and the disk.** 453 of them, drawn at random, took 7,730 s by the clock and 1,650 s of processor time. So all of them need about 8 minutes at 32 at once,
however idle the processors are, and the two other suites of servers need 8.5 more. More at once, or two suites side by side, is what [failed before](#the-disk-is-a-limit-too).
242 of the 453 write under 20 MB and compute for under 2 s. Running those beside the end-to-end tests would save about 2.3 minutes, and put them on a disk that they do not have to themselves. It was not tried.
Beside a load on half of the cores, the 24,000 s that should be left need 25 minutes.

Looked at, and left:

- **The twelve costliest of those scripts** take 40% of their processor time. In the five that were read, the load is the subject: 2.4 million connections, or 13.6 million conflicts.
- **The simulator under ASan** has a flat profile. Half is instrumented code, 27 to 30% the sanitizer's runtime, and 5 to 20% page faults. No helper of the harness takes over 5%.
- **A smaller quarantine** saved 3%, and would catch fewer uses after free. **Linking with no PIE, or a static runtime,** saves 0.09 s at each start, and nothing after it.
- **`check-includes`** spends two thirds of its time in the project's own headers. Precompiling those would hide what it looks for.

A plain build with no ccache took 16.4 processor-minutes, at a load of over 100. That misses the aim of 15.

### Tests that changed with it

| Test | Change |
|---|---|
| `Seeds.Returns` | The floor is two blind deltas for every three seeds that ran, and at least 20. By resampling 60 seeds, that notices the loss of two thirds of them 90% of the time, where a floor of 20 did 21%. The first rule, 20 in 20 seeds, did 99.7%, but failed 27% of sound builds. This one fails 0.02%. |
| `SmallDisk.OneThatAnEstimateMayHaveStoppedSaysSoJustAsSteadily` | It now bounds the bytes too: at most 1.2 times those of the same seed with no estimate, whose own test bounds them. They are 0.57 to 1 times. |
| `Disk.power_loss`, in 15 scripts | It waits until the node has stopped. |
| `checks/benchmark_passes_a_ship_that_refuses_every_read`, `checks/benchmark_passes_versions_that_go_back_with_a_new_id` | Any exit with 1 was counted as right, and the benchmark had come to fail in every such run, for another reason. It must now name the planted fault. |
| `transfers/transfer_that_outlasts_its_old_pages`, `transfers/slice_that_outlasts_its_old_pages` | The same limits, but among the timed scripts. **That is weaker.** At a load of 120 the first failed once in seven runs, most likely since a starved primary cannot note a version's edits before its disk wants the room. |

`ended_steps_make_a_pace_cost_more` stays among the timed scripts for a like reason. Only a change to the product would let it pass when starved.
