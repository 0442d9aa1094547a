# Replaced tests

A second reader, who had written none of these changes, compared each with its earlier form. An earlier review is in
[the history checker](history-checker.md#commits-in-flight-when-their-ids-are-lost).

## Weaker, and made strict again

| Test | What was lost | Now |
|---|---|---|
| The simulator's `split_twice` (3b8dffb) | A seed's first double split ran without etcd, and few seeds have a second. So the old fault had nearly gone. | It is back as it was, and the split without etcd is a step of its own: 60 and 69 of them in 240 seeds, which pass. All 7 planted bugs are found. |
| The import after lost IDs (c3f9ff2) | Expecting the empty version is right, but that version hides the bug: the test passed without `usable_since`. | `bulk/import_into_a_primary_that_refuses_since` uses a primary of 0.2.0, and fails without it. |
| `full_follower_does_not_fence_a_primary_that_lost_commits` (35e423d) | Accepting a mended primary is right, and it still fails on 0.2.0. But a copied witness now fences by itself, so it passed without the header in the Hello. | `promotion/full_follower_fences_a_rolled_back_volume` fails without that header, and on 0.2.0. |

Other scripts that put back a copy of a state directory may pass for that same reason. They were not tried without their guards.

## As strict

| Test | The old form | The new form |
|---|---|---|
| `former_primary_stays_diverged` (5255476, abfd3bc, cc45801) | Impossible: its set-up ends in `FENCED`. The count of copies that it now deletes is the other machine's. | Fails on 0.2.0. |
| `interrupted_restore_forks_a_member` (17152d0) | Raced the restore, and still passes on a quiet machine. Only priorities changed. | Fails on 0.2.0. |
| `stopped_primary_restarts_with_sync` | None. | Fails without `outlived_new_id_` in `review_list`. |
| `test_guesses.py` | Wanted refusals, which would lock out honest clients. | 9 of 10 fail on 0.2.0. |
| `ABriefHoldEndsALoneTransferOnlyIfItLasts` | Impossible: the default budget no longer ends a backup. | Fails with `kBrief` at 0. |
| `ThatOnlyStagedPagesUseIsKeptWithThem` | Impossible: a dictionary needs leaves that differ. | Fails if staging does not load its dictionaries. |
| `KeepsPinsAndBackupsWithinTheBudget`, and the checker's rule for pins | Let a granted pin end early. | The same bound, and one excuse less (read only). |
| `live_damage` | Spared new pages. | Spares none (read only). |
| `roll_back`, and the golden files' `lay_out` | Left a newer attribute on an old witness, as no snapshot does. | No assertion changed (read only). |

The 213 scripts and rigs that found the bugs were compared with their copies in `tests/faults` by syntax tree, and the C files by text. Beyond the scripts above, code was only moved or
added to: no limit, timing, workload or seed differs.

## A later review

Another reader, who had written none of them either, checked the changes after cc45801 against the manual of 0.2.0. None hides lost data or a wrong answer.
The cluster's seeds were traced at 6a098f0, since they draw other faults now.

### The product had changed, and the test was right

| Test | Verdict | Now |
|---|---|---|
| The model's `forget`, for seed 4101076 | That follower kept its name and address, and 0.2.0 lets such a one count. On real processes it does, and this release waits. | [An open bug](bugs/rebuilt_follower_waits_after_a_damaged_list.md), with a script. |
| `nospace_takes_many_seconds` (52b60aa) | It had stopped timing a refusal, so a second disk was needed. But 400 MB passed on 0.2.0 in 1 run of 4, and 200 MB in none of 4. And on 200 MB, with a new key for each commit, a refusal took 5.0 s in 2 runs of 3. That is the wait while room is being freed, where 0.2.0 promised half a second and took 6 to 14. | The first script is back unchanged, and 400 MB is a second one. The changelog lists the 5 s. No script times that wait. |

### The model was wrong, but its excuse too wide

| Change | Why it is right | What else it excused | Now |
|---|---|---|---|
| `forget`, for seed 3001986 (18ad40c) | The address differed, and the manual asks for `forget` then. | It went by the primary's rows, so also an address that was lost for no reason. | The machine must have begun without an address, or files must have been damaged or put back. |
| `UNKNOWN` after an older spare header, seed 3107165 (18ad40c) | 0.2.0 does not start there, and IDs in a log that came from a follower are lost. | One rotten header beside an older one, and a spare that has stopped following checkpoints. | The start must use the spare. `TheSpareHeaderFollowsEachCheckpoint` fails if it is written only once. |
| The wait for a turn, seed 483077 (1c0816e; 4d85def only formats it) | The manual has turns, and a test of the fleet checks their order. | A follower that hung without a body. | It must have heard from its source in that slice. `AreNoExcuseForAFollowerThatHangsWhileItWaitsForATurn` fails without that. Followers that share a body still count as a turn each. |

### As strict

| Change | Why |
|---|---|
| An `ERR` judged as of its reply, seed 4001626 (6a098f0) | The witness's write had been made to fail. Only that code is excused, on that machine. |
| One new start of a transfer, seed 4003745 (6a098f0) | The follower met injected rot and refused the body. Resuming is promised after a cut or crash. It takes damage and a refusal, works once, and the limit stands. |
| A pin's end by its node's clock (bb267d5) | The model's deadline is no earlier than the node's (read only). |
| `slow_resumers_take_turns` (ea7c656) | A shorter watch of a new script. It still fails, and its control passes. |
| `PagesThatLeaveTheMemoryShareTheBudgetWithChunks` (1fcafcb) | Spills moved to another limit, and it checks that one (read only). |

The other changes add cases or reformat.

A check of the last changes to a group's room took in five more.

| Test | Verdict |
|---|---|
| `old_follower_forgets_the_promotion` | The same outcome is checked, and the refusal must name the follower. It no longer tries a follower of 0.2.0 after a promotion, which is now refused. |
| `survivors_show_one_version_and_hold_different_commits` | As strict, under the manual's new rule (read only). |
| `verify_calls_a_damaged_header_sound` | Stricter (read only). |
| `rsync_after_a_kill` | As strict. The finder's form passes with the real rsync. |
| `library_nospace_commit_is_made` | Looser by one commit than the finder's form, which counted any error as a refusal. That commit must now get `kIo`, whose outcome is open. |

The sabotage "absent followers are forgotten" stopped working once `fleet.ids` had names, since the primary then remembered them. It now removes that file too. Nobody else read this change.

## After 0.3.0

A second reader, who had written none of the changes, read the whole difference of `tests` from bd0e122: every deleted script beside
[its successor](scripts-moved-to-a-pair.md), and every changed test. Deleted C++ files were judged by what they tested, and not read. The reader's own list of the scripts that used `promote` or
`--sync-followers` has the same 128. No golden file has changed.

### Weaker, and made strict again

Each passes in its strict form. The first three had not been edited at all, so no difference showed them: a new refusal had made their steps do nothing.

| Test | What was lost | Now |
|---|---|---|
| Seven scripts that check a revocation after a restore or a promotion | They passed if the thief got nothing. A primary that is restored on a new machine now feeds nobody, whatever it has forgotten. | The thief must be told that its token is revoked. |
| `damage/resend_applies_twice` | Its commits had no `SINCE`, so all were refused, and it passed. | They have one. The first answers must be a version and `CONFLICT`. |
| `bulk/empty_force_option_forces`, with `WHAT=promote` | A running primary now refuses even a forced promotion. | The primary is dead, so only the empty option refuses. |
| `limits/commits_that_wait_for_followers_grow_memory_without_bound` | A pair refused all 1,200,000 commits, so the cap on those that wait was never reached. | It also floods a primary on a frozen disk, which grows by 36 MB and answers `TIMEOUT`. |
| `test_clients_that_gave_up_waiting_free_their_connections` | Its commit no longer waited. | Syncs are held up until the connections have gone. |
| `test_a_client_that_has_shut_its_sending_side_gets_its_commits_replies` | Its times were cut, and nothing showed that a commit waited. | Likewise, with the old times. |
| `group/cloned_member_loses_commits` | A wrong primary had 1.5 s to appear, where it had 20. | It has 20 again. |
| `damage/resend_after_a_restore_applies_twice` | It let an abandoned commit run again, against its own text. | It does not. |
| `group/upgraded_member_confirms_a_reused_id` | Deleted, though IDs that 0.3.0 copied to a member of 0.2.0 are stored data. | It is back, with a last upgrade to this release. |

Other unchanged tests may pass for such a reason, as where a skip now hides a reused version. They were not tried without their guards.

### Weaker still

The rules for commits do not ask for these.

| Test | What 0.3.0 did | Now |
|---|---|---|
| `pair/commits_starve_on_a_link_of_9_kbit` | Confirmed commits over that link | It fails, and is a known issue. |
| `pair/site_moved_to_new_disks_stays_fenced` | Went on by itself, though a group did not | An operator removes one witness. |
| `pair/moved_standby_stops_commits` | Took a new disk at a new address by itself | That needs a takeover, which keeps a namesake out. |
| The group simulator's `replace` | Restarted the emptied member at any time during its removal | It waits for the removal's answer. Sooner, the member can take the seat that is going, and must be emptied again. 400 seeds with 19 removals passed without that wait. |
| The planted bug "the mark is not synced" | Random seeds had to find it. | Only a unit test must, since [seeds take long](checking-the-quorum.md). |
| The store simulator's window of IDs | Was as small as 1, without `SINCE` | It is 16 or more. |

### As strict, or changed only by the rules

| Tests | Verdict |
|---|---|
| Disks that go back, clones and namesakes, on a pair | The fault befalls a member that confirmed. They are stricter: a refusal no longer ends the script, and every node must hold every commit in the end. |
| Faults that stay on a follower, such as `told_follower_*` | The fault is made, but can hardly matter, since followers confirm nothing. Its twin on the member is a limit, below. |
| Resends across a takeover | The same loads and links. Each must get its first answer. |
| `restore_lists_itself_through_an_old_relay`, and the tests of shared IDs, protocols 1 and 2 and mixed groups | Their set-up is impossible. The first checked no loss. |
| Group tests that gained `--trust-disk`, `takeover --force` or a wait for `away` | They need a restarted member to make a majority, where a group now waits. The outcomes are the same. |
| `limits/abandoned_commits_fill_the_buffers_and_reads_fail` | No commit is on disk and waiting any more. On a frozen disk the commits fill the buffers and a large read gets `NOSPACE`, as the manual says and as in 0.3.0. |
| The history checker's `absent_holder` | It now shows only that `promote` needs `--force`. |
| `restore_primary`, `promoted_primary_tells_of_a_false_rollback` | They allow a new restore id only where a follower may have served unvouched. |
| The simulator's `Region::whole` (5789a2ea) | Stricter as the goal of a recovery, and seed 35's wait follows the rules: two confirmed seats of five were left. It also held back `lose_disk` and `replace` (read only), so those now go by the old test, `all_count`. |
| `commit_too_large_for_the_standbys_ends_the_primarys_pin` (93689c8b) | The same two checks, and it now asserts that no standby could fit the commit (read only). It fails on 0.3.0. |
| Seven expected failures that became limits | The same faults, and each asserts what the manual says still holds. |

### The scripts that found this release's bugs

Ten of the fifteen pass as first written. The rules make the set-up of the other five impossible.

| Script | As first written | The project's form |
|---|---|---|
| `clone_lifts_the_fence_of_an_old_primary` | The fence holds, but it expects the depot's call to lift it. | `restore` must fetch the same commit. |
| `clone_of_the_promoted_standby_never_counts` | `--sync-followers` is refused. | The clone must confirm in a pair, and a second script has it listed. |
| `promote_gives_a_ship_less_than_its_patience`, `promote_overlooks_a_clone_of_the_last_heir`, `one_fast_clock_bars_every_later_promotion` | They lack `--force`, and pass with only that added. | Stricter: a refusal no longer passes, or a commit must be fetched. |

### The limits of a pair or group

| Limit | What still holds | Test |
|---|---|---|
| Both take over | The loser keeps its commits, and says so. | `Takeover.OnBothLeavesTheLoserItsCommitsAndSaysSo` |
| One takes over beside its clone | The same | `pair/cut_off_member_takes_over_beside_its_clone`, new |
| The survivor's old disk; `--force` or `--trust-disk` on an old disk; two of three go back | A follower keeps the lost commits, and fences the primary. | `pair/follower_keeps_what_the_members_lost`, new |
| A snapshot is resumed with its memory | | None. To the others it looks like `--trust-disk` on an old disk. |

## Two edits, read a second time

| Edit | Check | Verdict |
|---|---|---|
| `pair/lying_relay_confirms_commits` waits until the standby has stopped | With the standby's first thread starved, the old script's commit was acknowledged 3 times in 3, and each time it was on the standby's disk. With the wait, never. | The old set-up was wrong, and the product right. As strict. |
| The sabotage "staged pages are forgotten" also deletes `inbox` | On 48 MB, a crash cost 0.8 MB without `staging`, which passes, and 22 MB without `inbox`, which fails. | Sound: the work is in both files. But that scenario no longer shows a broken `staging`. `Resuming` in the simulator is left for that. |

## With slices, thin links and Redis's requests

A reader who wrote none of these changes read each line that the tests lost from 8e01cbba to b2256c11. None had its limit, timing, workload or seed
bent to pass. This was a reading, with no planted bugs.

| What was replaced | Why | Verdict |
|---|---|---|
| "The next version is one more" after a lone primary's restart, in `PrimaryTest`, `Mend`, `Restore` and the Python tests | It skips at every start. | Follows the rule. The checks of IDs and data stay. |
| The set-ups of `APrimaryRolledBackWhole...`, `replaced_primary_skips_past_its_successor` and the golden notes | The same | As strict |
| A restarted or promoted follower keeps its restore id at a jump: `Restored`, `Histories`, `TrailingWitness`, `RelayAtTheWitness`, `restore_primary`, `former_primary_takes_a_needless_restore_id` | Keeping it let a rollback hide an abandoned version. | Reversed, with cause. A snapshot is still forbidden, and the model of `Standing` lost its excuse. |
| `ASilentSourceIsReplacedAndAtLastDropped`: 91 s for 21 | A stall of 70 s must end no link. | Follows the rule, and checks both sides. |
| `DeltaInMemory.GoesOnAtTheNextChunkAfterAPowerLoss`, and the resume in `OnUnsavedPagesSurvivesAStop` | The inbox took over from the engine's file. | Weaker: `ThinLink` allows 1.3 times the bytes, where these named the chunk. |
| The writer of the golden received chunks | That file is no longer written. | Its reader stays. |
| `GET`, `SET NX` and `UNWATCH` are refused on a primary | They are served. | Follows the feature. |
| An export from 0.1.0, now from 0.3.0 | The code for it is gone. | Narrower: nothing exports from a running 0.1.0. |
| `test_undoing_a_bad_batch`, `moved_standby_stops_commits`, `long_waits_for_followers...` | New features | Stricter |
| The planted "force outlasts its command", the page's words for a timeout, the empty options | The code that they name changed. | As strict |
| The draws of the history test's readers and writers | They include `ADD` and plain reads. | Wider, but a seed no longer gives its old run. |

`Late.ARelayThatAppliesNothingHoldsUpNobodyBelowIt` once read a lag of 9,602 ms where it expects over 10,000. It samples a sawtooth once: on b2256c11 the true
lag falls from 31 s to 9 s some 4 s before the sample. `...NeverUnderstatesItsLag` now compares the two every 50 ms, and passes. The first test's mistake was to
sample once, so it now takes the relay's longest lag over the same 40 s.

`damage/refused_compact_erases_what_mends_a_page` failed once, in a checkout where the skip at every start was being built, with a page that was not mended in 20 s.
It has since passed 42 runs in 42, 18 of them six at a time on one core. So did 18 more on a machine with four times as many running processes as cores. The cause is not known.

## With the one-sync witness, pending leaves and skips everywhere

A reader who wrote none of these changes read each line that the tests lost after e55d0e28. This was a reading, with no planted bugs.

| What was replaced | Why | Verdict |
|---|---|---|
| `SimDisk` keeps tallies unless told not to | The witness moves on in its tally. | Was weaker, and on no author's list: ten tests of slots and canaries passed by the tally. `WitnessOnAnyDisk` runs them both ways. The simulated fleets still run only with tallies. |
| `kill_after_a_last_write` changes the epoch too | A write that only moves on takes no slot. | As strict, with the two new tests of copies in place |
| More seeds for the witness's mixed faults, the full disk's stand-in, and the second pin's script | Tallies, and a fix | Stricter |
| "One version more" in the library and in `Region::check_content` | Both skip now. | Follows the rule, and the count is still exact. |
| The library's conflict that a copy lacks, and the golden notes | A second run's skip spoiled their set-ups. | Same checks. The notes need 0.3.0, which `make` builds. |
| `StepPatches`' tests of joined and dropped patches | A pending leaf holds the patch. | The first is stricter. The second's rule is gone, and `PendingLeaves` checks the contents. |
| Appends end a batch: four stored values for one, and 6 MiB of room for 12 | A value in memory is not copied. | Same cut and refusal, and a new bound on the log |
| The convoy's slow body has no long step; `--convert-to` in two tests of slices; a user who only writes may not `APPEND`; the undo's five skips | New rules | As strict, or stricter |
| The slow relay's longest lag, and the scout's seeding on one thread | Each depended on chance. | The scout's checks both ends of a leaf, which is enough for one that is shorter than a window. |
| Half of the seeded fleets take leaf patches | Blind steps | Wider, but such a seed no longer gives its old run. |

`test_a_pair_and_its_standby` once failed under heavy load, and its output was lost. Stopping either member at random for up to 1.5 s failed 8 runs in 12, and the four
whose replies were printed had the documented `TIMEOUT` of a pair whose standby is silent. Stopping only the primary failed none of 6, and stops of 10 ms none of 10.
So a stalled standby is the likely cause. Its requests cannot be resent, so on `TIMEOUT`, `LOADING` or `READONLY` it now empties both servers and
starts the same 600 rounds again, twice at most. Any other difference still fails it at once. It no longer shows that a pair never loses its majority.

`Space.ALongReaderCostsOneCopyAndItComesBack` gives the same bytes in every run of one build, but stood at 1.099 of a limit of 1.1, so unrelated changes tipped it.
It compared the highest of 30 rounds with a reader to the highest of 10 without, and a longer run meets a higher peak by itself. Both now have 30 rounds, with the same factor,
and its seed stands at 1.047. Of other seeds, 11 in 126 failed before, and 1 in 58 does now. On those 58, from its 30th to its 60th round, a reader raised the mean peak by 1.04 to 1.59 fresh copies.

## In the checks of 0.4.0

[The entry on those checks](checks-of-0.4.0.md#what-they-found) has the traces.

| What changed | Why |
|---|---|
| `copy_the_primary_back` lets 2 µs pass between its two restores. | They ran in the same microsecond, which no two commands can, and the second took the clock for stopped. |
| The auditor forgets a jump that no node has shown, once a later one goes to a lower number. | It took the highest jump for the latest. A jump must still be above every version that was shown or acknowledged. |
| A resend may get `UNKNOWN` if the primary has restarted since its disk was short, and two segments of IDs are newer. | The room policy has allowed that since 0.3.0. It is a narrow loosening: one seed in about 15,000 needs it. |
| A group's isolation that `calm` has ended is not ended again by its timer. | The timer let back in a member that a later drill had cut off. |
| The auditor takes a version beyond the next jump for the end of an old branch, if its lineage says so and it has that branch's last content. | It went by the number alone, though a replaced primary can skip that far. |
| The simulator's stand-in for signatures compares in constant time. | libFuzzer read the right signature from the arguments of `memcmp`. |
| The golden follower must have `shared-ids` only in 0.3.0, and `staging.chunks` is read only from 0.2.0 and 0.3.0. | 0.4.0 writes neither. |

The fault scripts' `whole()` now also needs every other member to be a standby. `pair/takeover_waits_for_followers` once took a primary that had just been thawed for the current one,
and its commit there rightly got `TIMEOUT`. The change only adds a condition. A second reading agrees, and found no script that wants it false.

The simulator's writer took a conflict for wrong unless it had already heard of an earlier commit's failure. But calls [end in any order](twice-valkey.md#the-next-sync). It now also
allows one while the commit before is unacknowledged and a call is in flight, and then demands that no version ever holds that commit.

`group/repairing_standby_blocks_the_takeover` raced with its own setup. It froze one standby, started the other, and committed at once. When that start took over 0.75 s,
the primary had no majority and rightly said `READONLY`. The script now first waits until the restarted standby counts, and its checks are the same.
With a pause of 1 s planted before the start, it failed 1 run in 2 before, and none in 20 after.

The harness took a node for started once its client port was open, but the HTTP port opens just after. One test of `test_http.py` was refused in between, under AddressSanitizer.
The harness now waits for the later port. With each `listen` delayed by 100 ms, 13 of that file's 16 tests failed before, and none does now. No test changed.

The history checker knew only a promotion as a successor, so it once failed a pair for a documented answer. The primary was cut off and an operator had the standby take over.
A follower then showed the old primary a version of the new one. It said `FENCED` for 30 ms, until it heard from its successor, and counted as a standby 0.1 s later.
The checker now allows `FENCED` for 10 s after such a takeover: for reads only from the member that was cut off, and for commits from either, since the record does not say which refused.
It is a narrow loosening. Six new doctored records show that a fence outside those bounds still fails.

`Late.ARelaySendsBodiesSlowly…` seeded from one stalled relay twice, and took it to be 10 s late the second time. With another order of tasks the relay had got a delta by then, which needs no write to its log.
It was 1.8 s late, and rightly sent slowly. The two cases are now the tests of `LateSender`, each with a stall of its own and the same limits. The second is 6 s late, which is nearer to the rule's edge of 4 s.

`PendingLeaves.AreStackedAndFolded…` allowed a data file three times as long as what it needs, and failed 5 of 24 repeats, since staging on several threads varies the layout. But the length includes holes.
It now stages on one thread, and allows twice what is needed in allocated bytes. That is 1.52 in each of 30 runs, and was 1.36 to 1.70 with the threads.

## Tests that failed by chance, before 0.5.0

The tester of chance failures traced each. Another developer made these changes.

| Test | What was wrong | Now |
|---|---|---|
| `bulk/diff_fails_if_its_connection_closed_during_the_check` | Its set-up threw if `diff` closed a descriptor while it looked. | It looks again. The verdict is unchanged. |
| `full-disks/refused_puts_get_deletes_refused` | Filling the disk had 30 s, and takes 15 to 21. | It has 200 s. The verdict is unchanged. |
| The field case's device | It wanted 250 writes a second of the primary, which measures the host's syncs. The ship made 50 with its limit of 200 or without. | Both devices must count writes. Another test writes 750 blocks from within the ship's control group, and must get under 250 a second, so it fails without the limit. |
| `PacketLinkTest.ASilenceOnlyDelays…` | The reset could reach the write. | The write or the read must throw. |
| `LossyLink.ANarrowOneIsNotOverflowed…` | The emulated way overflows by itself after a stall of its process. | The limit is the same. It skips only if the limit is missed and the process is shown to have stalled for over 0.2 s. |
| `test_a_pair_and_its_standby` | It started over on any loss of the majority. | It does so only if the standby is shown to have been silent for 0.6 s. |
| `PendingLeaves.AreStackedAndFolded…` | It had lost its threads, and its bound on the file's length. | Both are back, beside the bound on allocated bytes. The length was 1.78 to 3.03 times the need in 40 runs, so the old limit of 3 was wrong; it is 4. |
| `Space.ALongReaderCostsOneCopy…` | It allowed a fresh copy, though a hold keeps whole segments. Two seeds of 120 failed. | It allows what the data file held when the reader began, with no margin: 0.66 to 0.94 of that in 81 seeds. "It comes back" is again compared with the peak of the first ten rounds. |
| `LateSender.*` | A delta could move the stalled relay on as the ship called: 8 cases in 100 seeds. | It asserts the relay's lag half a second into the call, and sets up once more if that is gone. 100 of 100 seeds pass. Checking the lag before the call, or at its first bytes, did not help. |

Two of the changes of 0.5.0 then failed in CI, by chance:

- `PendingLeaves.AreStackedAndFolded…` failed 8 of 300 repeats, at up to 2.8 times the need. A store keeps as many free segments as it last wrote until it has been idle for two
  checkpoints' time, and the test's clock stood still. With the clock moved on, 600 repeats gave 1.21 to 1.73, under the unchanged limit of 2. The file's length reached 3.70 of its 4, so the test
  now runs twice: on threads, with no limit on the length, and on one thread, where the layout is fixed, the clock stands still, and the length has its first limit of 3.
- `test_a_group_that_has_lost_its_majority…` judged the first reason that had the word "majority". Two members are killed in turn, and until the survivor misses the second it rightly gives other advice. It now waits for the same text.

The tester of the fixes to tools read the table's changes. It found two weaker: short stalls can add up to the lossy link's skip, and nothing shows any more that the field case leaves the primary's device unlimited.

`fleet/returning_follower_holds_up_commits` failed 3 of 3 beside the compilers and sanitizers, at a load of 80 to 100 on 32 cores, with a p99 of 2.1 and 2.7 s against 2. So did 0.4.0, with 2.3.
Three more scripts that judge waits failed once there. Their limits and loads are unchanged, but they and eleven like them now run after the other lanes.
