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

The testers' 213 scripts and rigs were compared with their copies in `tests/faults` by syntax tree, and the C files by text. Beyond the scripts above, code was only moved or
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

The tester of the last changes to a group's room read five more.

| Test | Verdict |
|---|---|
| `old_follower_forgets_the_promotion` | The same outcome is checked, and the refusal must name the follower. It no longer tries a follower of 0.2.0 after a promotion, which is now refused. |
| `survivors_show_one_version_and_hold_different_commits` | As strict, under the manual's new rule (read only). |
| `verify_calls_a_damaged_header_sound` | Stricter (read only). |
| `rsync_after_a_kill` | As strict. The finder's form passes with the real rsync. |
| `library_nospace_commit_is_made` | Looser by one commit than the finder's form, which counted any error as a refusal. That commit must now get `kIo`, whose outcome is open. |

The sabotage "absent followers are forgotten" stopped working once `fleet.ids` had names, since the primary then remembered them. It now removes that file too. Nobody else read this change.
