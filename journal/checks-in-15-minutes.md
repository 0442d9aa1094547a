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
about 10 GB of disk, and had one failure, below. So their sleeps now overlap with other work, and shortening them would gain nothing: **the whole is bound by processor time.**

| Step | What runs |
|---|---|
| 1 | The programs are built |
| 2 | The timed scripts, beside the other builds, which are in the idle scheduling class |
| 3 | All other tests, and clang-tidy |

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
| `tools/full_archive_never_expires_a_point`, once in seven | **The product, and open.** This is read from the log and the code, and was not reproduced. While a base is fetched, small deltas go on from the old chain. The last of them is then the newest point, which always stays, with all that it needs. If that chain and the base fill the disk, no delta fits again. |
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
| `group/commit_too_large_for_the_standbys_ends_the_primarys_pin` | The disk stalled for 10 s as the third step began, when all the long scripts load their data at once. Starting them a few seconds apart may cure it. |
| `test_a_group_keeps_its_promises_under_faults[3-False]` | A switchover timed out, which ended the run. Not traced. |
| `test_commits_take_turns_with_valkey` | At 2 commits a second, the printed rates are too coarse for its check of their ratio. |
| `test_real_size_fails_if_the_follower_never_gets_in_step` | The benchmark failed without the figure `in_step`. Not traced. |
| `full-disks/nospace_takes_many_seconds_with_no_free_segment` | It ran for 400 s, and takes 3 by itself. It overwrites one key until three commits are refused, with no bound. Not traced. |
