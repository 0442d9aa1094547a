# Tests that the later fixes of 0.5.0 replaced

This goes on from [the first list](replaced-tests-of-0.5.0.md). Each developer listed its own. Testers and a second reader, who had not written the changes, then judged them. An "original" is the script as its finder wrote it.

## Replaced for answers and tools

| Test | Commit | Why |
|---|---|---|
| tests/server/test_limits.py::test_greedy_clients_are_refused_within_the_memory_cap expects 504, not 507 | "Leave whatever may hold an ID in doubt..." | An unread POST may be a resend, so NOSPACE would be untrue (answers/unread_resend_gets_nospace). It is still refused at once. |
| tests/server/test_redis_requests.py::test_only_the_primary_serves_plain_reads... expects READONLY of a follower, not ERR | "End needless refusals..." | phpredis takes ERR for an absent key. |
| tests/server/test_limits.py::test_a_request_may_have_4194304_arguments sends EXISTS, not DEL | "End needless refusals..." | A commit may now have 250,000 operations, so only a read can have that many arguments. |

## Replaced for a member's copy

- tests/sim/group/drills.cpp, help_past_strangers (commit 'Keep a member's copy...'): on a tie of logs the simulated operator ordered every takeover on a stranger with no seat, whose status and refusal both send him to another member (seeds 58, 201). He now passes over such a one. No check changed.

## Replaced for grants and status

- tests/faults/members/intermediate_authority_is_not_trusted.py ("Close the last holes in grants..."): starts a second member. A lone founder has waited for one since early in the work on 0.5.0, so the original cannot pass by trusting the file.
- tests/faults/grants/{delta_files_carry_no_revocations,old_delta_file_ends_a_relays_hold,changes_pass_through_release_0_4}.py, tests/history/stage.py, test_operations.py::test_delta_files, sim carry_delta, fuzz specimen (same commit): `delta make` gets `--for TOKEN` (the specimen: trusted), now needed after a revocation. The original delta_files_carry_no_revocations stops at that step: it is exactly the refused case (a revoked token for the same slice, no bearer named). Verdicts unchanged.
- tests/faults/grants/timed_out_definition_takes_effect_late.py (same commit): waits until SIGSTOP has taken hold, and asserts its premise. It failed once under load, probably as the standby still synced the entry.
- tests/faults/grants/slice_set_on_an_old_member_is_removed_for_good.py against the find: also checks that the removal worked on a slice set 8 times, and makes 0.4.0 lead by a switchover.

## Replaced for history

All in the commit "Keep a restore id only on the machine's word, and attest unsealed versions".

- history/abandoned_commit_comes_back_at_a_second_restore: now tests the exact promise and what each restore says, as the requirements allow. It absorbs second_restore_says_what_it_brings_back. The original stays WRONG.
- history/old_follower_never_leaves_a_skipped_history -> old_follower_leaves_a_skipped_history_once_upgraded: the 0.3.0 ship must be listed as diverged, keep its data, and follow once upgraded. The original stays WRONG.
- A reboot, another machine or an upgrade now always costs a follower one restore id, so these expect that where they expected none:
  e2e/test_upgrade.py (two tests: exactly one new id, logged, and no other change), Cloned.EachGetsItsOwnRowAndKeepsIt (each its own id, no snapshot),
  StartUp.AWholeMachineRolledBackIsCaughtWhenStepsOvertakeItsVoucher, Restore.AnAbandonedFollowerReportsItEvenIf… (the id must rise at the jump, and again at the reboot).
- StartUp.ARebootedFollowerKeepsItsRestoreIdOnlyIfItCatchesUpFirst tested the deleted rule -> ARebootedFollowerNeverHasARestoreIdTwice…, APrimaryThatWasRolledBackTooHides….
- StartUp.AWholeMachineRolledBackWhileCutOff…, DamageTest.AFollowerThatLostPartOfItsLog…: a kill in place of a power loss, so that they still assert an unchanged id.
- sim/group Region::converge: a member that has restarted may have a new restore id, only in runs in which the nemesis filled a disk.
- WEAKER than written above (found by a tester): life() > 0 is always true, so once any disk was filled EVERY member is excused. It should need a power loss or rollback. That was mended afterwards.
- Region::converge ("Excuse a member's new restore id only after a power loss", on late): stricter; the excuse needs that member's power loss or rollback.
- AFollowerThatLostPartOfItsLog…, …WhileCutOff… ("Run two tests of a follower's start with a power loss too", on late): additions only.

## Replaced for links

- tests/faults/links/badly_damaged_ship_refuses_its_delta_files.py (commit 'Let a ship on short contacts get there'): it slept 5 s for the scrub, which a busy machine does not finish by then; it now waits until 4,096 ranges are listed. The verdict is unchanged.
- tests/sim/convoy_test.cpp, Convoy.ABodyThatTakesMinutesToEncode... ('Fill the primary with relays in the test of a slow body'): by chance of join order the primary had a free place, and the ship there got its delta only after 1,085 s (by the code, behind the survey of its large values; not a hang). The set-up now restarts deeper relays so that they fill the primary. No assertion or limit changed.

## Replaced for transfers

- `Fleet.AFollowerThatLosesGroundOnStepsGetsADeltaInsteadOfTheRest` (new in 171a6beb) is replaced by `WaitingSteps.AreFewForAFollowerThatReadsItsDisk...`: it passed without the fix too; the new one fails without it.

## Replaced on request

- 'Measure a store's space once it is idle': PendingLeaves.AreStacked… and test_a_group_that_has_lost_its_majority…; reasons in journal/replaced-tests.md
- 'End a fault script without Python's teardown': replaces the runner's excuse for SIGSEGV.
- damage/primary_mends_one_page_in_seconds, fixed/slow_ship_holds_depot, fleet/slow_followers_hold_up_synchronous_commits and clients/local_index_dies_of_its_own_pins moved to test-timed (failed at load 185: the example could not keep up). Limits unchanged.
- group/power_loss_lifts_a_groups_fence and fleet/slow_followers_hold_up_synchronous_commits assumed which member is elected after both restart (the first failed so once); they now switch over if need be.
- old-disks/moved_node_inherits_a_copy_count takes the manual's step token confirm itself, since the rig now forgets a confirmed directory.
- fleet/outdated_follower_is_refused_slowly expects the one new restore id that an upgrade now costs, where it expected none. It still demands no snapshot.
- three new scripts had races in their set-ups, which the second reader named; they wait for SIGSTOP, or try again. test_a_commit_of_too_many_operations_is_refused has the weights of puts and deletes.
- the history checker's last read of a member first sends ROLE. It failed once by chance: a member that has just stepped down closes other connections within 2 s, as documented.
- history/originals_come_back_with_their_folder lost two of its three cases, and is an expected failure, since the search that made it pass was taken out.
- limits/abandoned_commits_fill_the_buffers_and_reads_fail reads once more after `LOADING`. On a fast machine its read came within 4 s of the standby's death, and a pair's primary ends such reads, as documented. The `NOSPACE` that it looks for still fails it. Nobody else has checked that.

## Verdicts of the tester of the fixes to tools

- fb8249b4, `tests/faults/rig.py`: stricter. A directory is forgotten once confirmed. A refused restore still arms one confirmation, as before.
- fb8249b4, `fleet_rig.cpp`: stricter. `was_restored` ends with a successful confirmation.
- fb8249b4, `pending_leaf_test.cpp`: stricter. The run on one thread no longer pauses. The threaded run still has no bound on length.
- d20f2b15, `group_member_test.cpp`: only adds a test. It checks that the hash is not 0, and not that it is the right one.
- 08e67e87, `slow_ship_holds_depot` and `slow_followers_hold_up_synchronous_commits` on idle cores: fair, as both judge a wait. Limits unchanged.
- 56c32392, `local_index_dies_of_its_own_pins` on idle cores: fair. Limits unchanged, and the pins pile up by time, not by load.
- Unchanged since the second reader's verdict: `damage/primary_mends_one_page_in_seconds` is still on idle cores at d20f2b15.
- 3d59cb69 changes no existing test.

## Verdicts of the tester of the fixes to links and answers


- links/badly_damaged_ship_refuses_its_delta_files.py: same verdict. It now waits for 4,096 listed ranges, so delta files made before the scrub is done are no longer tried. Acceptable.
- fleet/frame_layout_test.cpp, fleet/lost_page_test.cpp: as strict (a renamed function, a callback's signature).
- transfer/{clipped_tree,delta,fault}_test.cpp, replica/progress_format_test.cpp, store/write_check_test.cpp: additions only.
- answers/refused_scan_shifts_phpredis_replies.py: stricter (five forms of SCAN).
- harness/node.py: stricter (no reconnect after a refused SCAN).
- server/test_limits.py, greedy clients, 507 to 504: as strict; the change is documented.
- server/test_limits.py, 4,194,304 arguments, DEL to EXISTS: as strict on the arguments; the new limit has its own test.
- server/test_redis_requests.py, ERR to READONLY: as strict; documented.
- server/test_redis_requests.py, too many operations (06c676ba): as strict; it still checks that nothing was applied.
- redis_py_reads_from_a_former_primary.py, nearly_full_primary_forgets_recent_ids_at_a_crash.py (06c676ba): docstrings only.

## Verdicts of the testers of the fixes to members, history and grants

The first found no test of a member's copy weaker. The second found `Region::converge` weaker, and two unit tests that had a kill in place of a power loss. All three were mended.

## Verdicts of the tester of the late fixes

- 8c34dc44 originals_come_back_where_no_count_was_left.py: only the known-issue line went. As strict; passes (62 s).
- 9cbacf1b: changes no existing test.
- 42630709 outdated_follower_is_refused_slowly.py: "same restore id" became "a higher one". Fair: the CHANGELOG states one new id at an upgrade; delta and value are still checked. Read, not run.
- 42630709 rolled_back_member_returns_to_an_old_restore_id.py: waits for the SIGSTOP to land. As strict. Read, not run.
- 42630709 copy_of_a_live_archive_is_called_damaged.py: the second rsync is unthrottled and repeated until it exits 0. Slightly more lenient in its set-up; same first pass and verdict. Acceptable. Read, not run.
- 42630709 resume_of_a_grown_conditional_file_gets_idreused.py: retries only its set-up. As strict. Read, not run.
- grants/repeated_slice_set_leaves_its_token_dead.py: fair for the amended manual (same trigger and control; adds the advice, no data for the old token, OUTSIDE). It does not meet the finder's demand that the old token be fed, which the journal admits: a change of the manual, not of behaviour. It and its CONTROL pass.

## Another second reading of 0.5.0

The reader wrote none of this. All verdicts are by reading, at ae1df883. Nothing was built or run, the model included.

### Changed tests that nobody had checked

- `group_rig.py`, `leader_now` takes `waiting`: as strict. Such a primary said `serving` before, and `whole()` now excludes it.
- `lead_from`, in `power_loss_lifts_a_groups_fence` and `slow_followers_hold_up_synchronous_commits`: as strict. Only the set-up changes, and the switchover must succeed.
- `moved_node_inherits_a_copy_count`: as strict. It takes the manual's step, and asserts that it worked.
- `nearly_full_primary_forgets_recent_ids_at_a_crash`: stricter. A refusal no longer ends its load.
- `test_a_commit_of_too_many_operations_is_refused`: as exact for the new limit, and it gains a case. No line of it shows that 500,000 pass.
- `test_delta_files`, and the simulator's `carry_delta`: as strict. They name the bearer, as the manual now does.
- `Convoy.ABodyThatTakesMinutesToEncode…`: the assertions stand. The new set-up avoids a ship that waited 1,085 s behind a survey, and no test now bounds that wait.
- The simulator's `expect_no_refusal`: stricter. Its excuses, in two tests and the nemesis, apply only to that new check.
- `WaitingSteps.AreFew…` in place of `AFollowerThatLosesGround…`: fair. The old one was of the same day, and passed without the fix by its author's account.
- Additions only: the browser's tests, `test_grants.py`, the spent budget in `test_limits.py`, `slice_test`, `thin_link_test`, `delta_size_test`, `fixture.h`, `start_up_test` in 1c76953d, and `write_golden.py`.
- `Region::converge`: still WEAKER, as the tester of the core found. `life() > 0` is true of every running member, so one full disk excuses any restore id on any member. It should excuse only a member that lost power or was put back.
- `AFollowerThatLostPartOfItsLog…` and `…WhileCutOff…`: still slightly WEAKER. They should also run with the power loss, and then expect one new id.

### Tests that can fail by chance

- `tools/resume_of_a_grown_conditional_file_gets_idreused`, lines 31 to 34. The import must start, sync its notes and send its commit within about 750 ms of the standby's stop, with no earlier request taking 500 ms. Otherwise nothing is logged, and the assertion fails.
- `history/rolled_back_member_returns_to_an_old_restore_id`, line 34. It does not wait for `SIGSTOP` to take hold, so the standby can sync the large entry, and the premise on line 45 fails. `timed_out_definition_takes_effect_late` probably failed that way. `rebooted_member_returns…` runs the same code, and an assertion is no expected failure.
- `tools/copy_of_a_live_archive_is_called_damaged`, line 37. The second `rsync` is throttled too, and must exit with 0, while points expire every 100 ms at an age of 12 s. If the passes take that long, a listed file vanishes, and it exits with 24.
- Less likely: `stale_followers_hold_a_stuck_primarys_only_call` judges 25 s, and two scripts on a restored survivor give a pair 15 s to form, without idle cores.

### Going alone beside a full partner

- Sound within P8. It needs an operator's order to this very process, two seats, and a seat that is credible and present.
- The run is the elected primary. A restarted one got there only by a full house, so the other's vote showed that it has every commit. With one fault, either that voter or the candidate is sound.
- The refusal `NOSPACE` needs a recent answer from the other, since silence gives another code. The member's own full disk does not count.
- The flag is renewed at each tick, and is cleared before the next poll once the member neither leads nor stands. It lifts neither the witness's veto nor that of a member that holds more.
- What is left is limits A and B, as for any takeover of a pair. The model allows more than the code does.

### The proofs

- IDs on a tight disk: sound for IDs that do not fit. It does not cover the open script, whose 6.4 MB would fit into 20. That is a choice, and is rightly a known issue.
- The successor's numbers: now sound, as narrowed to one backup or one follower.
- A follower whose memory and clocks go back, with no link: sound.
- A frozen follower's lag: sound, now that `in_step` is listed as a choice.
- A volume that ran elsewhere: NOT sound. It rests on "P3 keeps its id", but P3 allows a new id for a rollback that cannot be ruled out, and the proof shows that this one cannot. `rollbacks-and-reboots.md` calls a new id at every start sound, and rejects it for its cost. It is a choice, and belongs among the known issues.

### Promises and the manual

- The month's count: WEAKER without leave. F8 said that a crash forgets nothing, and the requirements ask that the count be true. Bytes are still forgotten. `crash_in_a_burst_forgets_the_months_bytes` passes because status now hides what is not saved. It is an open bug, which the README lacks.
- "The first tenth of a second" is too little. The gap is a tick and the save, which waits for the disk. The comment on `MonthMeter::tick` still says that a crash forgets nothing.
- A new restore id after every reboot and at the upgrade: allowed by the requirements. The cost is recorded, and the changelog has it.
- The same for a member beside a full disk: allowed by the same reason, and in the changelog.
- The limit on a commit's operations: allowed by the requirements. `TIMEOUT` for `NOSPACE`: allowed by them too.
- `--for`, `waiting`, `require_primary` and the slower commits: allowed by the requirements, and in the changelog.
- The new known issues leave their promises standing, and each has an expected failure.
- "With no commit made after the revocation" is tested for a relay that is linked to this release. I did not check one that an earlier release feeds.
- The first four entries of "Fixed in 0.5.0" stand above their heading, "Pairs and groups:", which runs into the last of them.
- In the limits of `group.md`, "In five cases" runs into the entry above it.
- I found no step for users that the changelog lacks, and no outdated caveat. That is from the manual's changes and some searches, and not from every change of the code.

## Verdicts of a third reader

- `abandoned_commits_fill_the_buffers_and_reads_fail`: nearly as strict. Its second read follows the primary's standing back, which might free leaked buffers. It should be shown to fail with the bug put back.
- `follower_that_is_behind_never_asks_for_a_repair`: marked openly and unchanged, but its failure is untraced, and the mark would hide the first bug's return.
- Of the four scripts that moved to idle cores, three moved fairly. `primary_mends_one_page_in_seconds` must be traced or moved back.
- `old_follower_leaves_a_skipped_history_once_upgraded`: the replacement is allowed, but its deadline went from 45 to 90 s, and must go back.

### What was done about them

- `old_follower_never_leaves_a_skipped_history` has its name and its 45 s again.
- `abandoned_commits_fill_the_buffers_and_reads_fail` passes with the commit's receipt taken out, and so does its text of 0.4.0. So the second read did not weaken it. A waiting primary now ends each
  commit's wait, which frees the claim as well: the buffers stayed at 0 to 1 MB throughout. The script still guards the outcome, but no test shows the receipt alone.
- `primary_mends_one_page_in_seconds` judges the disk's syncs. Its 1,017 pages are mended in turn, with 2,862 syncs. With 50 ms added to each sync, 266 were mended in 92 s, at a steady pace.
  Nothing stands still, so it stays among the timed scripts.
- `large_values_never_mended` judges the disk's reads: the primary reads 890 MB past the kernel's cache for one sector under 320 MB of values. It stays there too.
- `Site.mend` helps a member past a lost vote only in scripts that say `spoiled=True`. Of 112 scripts, 18 used that help.
- The field case's test again shows that only the ship's device has a limit.
- The lossy link's skip stays. It applies only to a run that has missed the limit, in a process that stood still.
