# Tests that the fixes of 0.5.0 replaced

Each developer listed its own, by the area that it worked on. A tester who had not written the change then judged them.

## Replaced for answers

- server/test_answers.py::test_what_is_not_carried_out_is_refused ("Give stock clients answers that they can act on"): RESET is now carried out; `RESET x` is refused instead, and test_redis_requests.py tests RESET.
- server/test_redis_requests.py::test_only_the_primary_serves_plain_reads... (same commit): a standby's code is READONLY, not ERR, so that redis-py looks again. A follower's stays ERR.
- history/data_file.py ("Fail closed on conditions and refusals"): expects header format 3.

## Replaced for grants

All in 0e5d2afc. Cause 1: every promotion and restore now holds the tokens until `token confirm`.
- tests/faults/grants/delta_file_gives_back_a_withdrawn_range.py: adds TOKEN CONFIRM after the promotion, without repeating the change. The original asserts that the ship is fed with no confirmation, so it has no verdict.
- tests/faults/grants/repeated_slice_set_does_not_reach_the_ship.py: confirms with PROMOTE=1 too.
- Rigs take the manual's new step: tests/faults/rig.py (only if the script revoked nothing and changed no slice), tests/harness/node.py, tests/fleet/fleet_rig.cpp, tests/history/faults_primary.py, tests/sim/cluster/nemesis_people.cpp, tests/e2e/test_group.py (lost majority).
- tests/fleet/mending_test.cpp: its explicit confirm_tokens() went, since start_primary() has confirmed by then.
Cause 2: part 4, and unsigned tickets after a revocation.
- tests/e2e/test_slices.py: two `delta make` calls name the receiver, and the refusal without it is asserted.
- tests/golden/test_golden.py: an old release's ticket gets --trust, since that primary has a revocation.
26c08190: after the tester's check, the rigs confirm only a node that was restored or promoted, and mending_test.cpp and the ticket fuzzer have their checks back.

## Replaced for history

- old-disks/{failback_hides_a_rollback,promotion_hides_a_rollback,rollback_just_after_a_promotion}, 3aad464c: their set-up asserted the bug (older version, same id, no link). They now demand the new id from the first read.
- StartUp.AWholeMachineRolledBackReportsARestoreIf..., RelayAtTheWitness.OldDataIsTrustedAgain..., 3aad464c: the same; the id now changes before the first read.
- StartUp.AWholeMachineRolledBackReportsOne..., StartUp.AFollowerThatWasNotRolledBack..., 3aad464c: a kill in place of a power loss, since a reboot with no link now takes an id. StartUp.ARebootedFollower... checks reboots.
- DamageTest.AFollowerThatLostPartOfItsLog... (gets a voucher), LateSteps' lose_power (waits out the first second), Restore.AnAbandonedFollowerReportsItEvenIfItWasWiped... (id stays exactly if it had crossed), 3aad464c: same reason.
- golden: three tests of a follower that starts alone, 3aad464c: an old release's follower takes a new id there; they check that it follows the golden id, by the reboot rule and not as a copy.
- test_changes.py::test_a_version_that_a_restore_dropped_is_abandoned, 3aad464c: a one-leaf tree now lists one DELRANGE that changes nothing (W32).
- history checker's earlier_jump, 3aad464c: a rival's commits below the jump are now kept too, so both variants expect `diverged`.
- simulator, 3aad464c: LOOSER: a follower's power loss excuses one new id; settle() restores a primary that a shown, unknown jump fenced. STRICTER: a rolled-back machine may not go back under its id; passed-over jumps may not displace commits.
- fleet Forked fixture, 8fad8ba6: writes twice, so that the former primary's last version is still unsigned (it now adopts its witness's header).
- Succession.AndOneThatComesBackDuringTheFetch, 8fad8ba6: also accepts the refusal "a primary has called"; which of the two it gets is a race.

## Replaced for lead

- tests/e2e/test_data.py: a resume of a finished import now exits 2 and still changes nothing; a late commit after a resume gets its first answer, and is still not applied.
- d63e42f5, 12f9db15: see the last section of journal/replaced-tests.md.

## Replaced for links

- `LinkShares.WithoutARateABodyIsHeldBackOnlyWhileAnotherIsLate` (tests/cli/link_shares_test.cpp), cafca0d8: it took the limit from the very first sample, which was the bug. It now takes it 5 s later, and also asserts a lower bound.

## Replaced for seats

| Test | Commit (subject) | Why, and what replaces it |
|---|---|---|
| sim: TrustedDisksNeedNoForce, ATrustedDiskCounts...; e2e trusts_its_disk; the story trusted_disk_is_old | Let only a pair go on alone | Deleted with the mechanism. seats/trusted_disk_... asserts the opposite. |
| 9 sim scenarios that set trust_disk; group/caretaker_runs_a_resend_again, repairing_standby_blocks_the_takeover | same | They use `takeover --force`, an isolation in place of a kill, or pause the third only after the restart. The seeds lose one draw. |
| Drill lose_b_while_c_is_away; seats/takeover_of_three_..., stale_member_and_a_new_disk_... | same | The first takeover is now refused, so they force it. |
| WithoutEtcdAPairForksIfBothAreToldToTakeOver | Skip versions in every term | Asserted equal versions; now that both commit, with different ones. |
| Scripts, e2e, sim and fuzz tests with a group of one (Group(1), members = 1, refounding) | Give no group one seat; Fuzz a founding | They get a second member. Group(1) only starts the founder. |
| golden test_a_member_keeps_its_term... | Give no group one seat | Its one seat no longer leads: dissolve, found again, then the same checks. |
| Site.mend(), Drills::recover(), history forgetful_majority and wipe_member, sim and e2e tests of emptied members | same | An emptied member has no vote. mend() takes over only if a member runs without its log, and only as status advises. |
| seats/member_rolled_back_to_a_group_of_one..., removed_member_elects..., restored_survivor...; members/*dissolve*; e2e dissolve | same | Removing from a pair is refused: add first, or take over and dissolve. |
| Planted bug "an emptied member answers no standby" | same | Points at another scenario. |
| Takeover.OnBothLeavesTheLoser... | Stop a stale side at first contact | Both stop now. |
| group/emptied_member_never_serves_after_a_restore | Keep the last step of a restore | restore refuses while members answer, so they are paused for it. |
| sim APairsPrimaryServes..., ItsFounderServesReads...; e2e a_pair_says_for_whom_it_waits | Let a pair's cut-off primary pass for one no longer | It serves with the role of a standby. |
| old-disks/member_machine_put_back; start_group() | Help past a stranger only | Forces once all are back, as the put-back member has no vote; no wait for a lone founder. |

## Verdicts of the tester of the fixes to grants

Tests that 0e5d2afc changed. All verdicts are by reading.
- tests/faults/rig.py: WEAKER. Node.start() confirms at ANY start that finds a hold, if the script changed no grant. So a wrong hold after a plain restart, crash or full disk, which would stop a real fleet, passes unseen. Confirm only after a `restore` or `promote` of that directory (the audit hook sees both). Its early confirmation also hides finds/rescued_primary_feeds_nobody and finds/fenced_copy_stops_a_relay, which switch it off.
- tests/fleet/fleet_rig.cpp: WEAKER in the same way: start_primary() confirms any hold at any start.
- tests/harness/lab.py, node.py: as strict. They confirm once, and only after a command said to.
- tests/fleet/mending_test.cpp: slightly WEAKER. The removed confirm_tokens() also asserted that the restore had made a hold. Use start_unconfirmed(), as promotion_test.cpp does.
- tests/fuzz/targets/files.cpp: slightly WEAKER. It reached check_right(), and reaches neither require_terms() nor the merge of a ticket's revocations.
- tests/fleet/promotion_test.cpp, tests/replica/delta_file_test.cpp: as strict.
- tests/e2e/test_group.py, tests/history/faults_primary.py, faults_recovery.py: as strict; they take the manual's new step.
- tests/sim/cluster/*: as strict for what they checked, though settle() now also clears a list in doubt without asking why.
- tests/e2e/test_slices.py, test_operations.py, tests/server/alerts_test.yml: as strict or stricter.
- tests/golden/test_golden.py: justified; --trust is in the changelog.
- tests/faults/grants/delta_file_gives_back_a_withdrawn_range.py, repeated_slice_set_does_not_reach_the_ship.py: as strict; the confirmation makes them test more than the hold.
- tests/e2e/test_grants.py (50aa22ba): gains the damaged case, but its added commit before the backup steps round finds/backup_of_a_damaged_list_feeds_a_revoked_token.

## Verdicts of the tester of the fixes to history

By reading the diffs of ede21647, d1d6bab8, 95fbf603, 2003820c, b12fa50e and 3aad464c. Commits after 441ec962 are not checked.
- server/test_answers.py, test_redis_requests.py, test_limits.py, e2e/test_archive.py: as strict, or additions.
- history/data_file.py, store/decision_test.cpp, dry_run_test.cpp, fuzz/targets/client.cpp, support/sim_disk: as strict (mechanical).
- old-disks/{failback_hides_a_rollback,promotion_hides_a_rollback,rollback_just_after_a_promotion}: stricter in verdict. The id now changes before the link, so they no longer reach the rule for crossing a jump.
- StartUp.AWholeMachineRolledBackReportsARestoreIf..., RelayAtTheWitness.OldData..., Restore.AnAbandonedFollower...: as exact, for the new rule.
- StartUp.AWholeMachineRolledBackReportsOne..., AFollowerThatWasNotRolledBack...: narrower (kill for power loss), as P3 now is. ARebootedFollower... covers reboots.
- DamageTest.AFollowerThatLostPartOfItsLog..., LateSteps.lose_power: set-up only. The first no longer covers catching up with no voucher.
- golden (three tests): as strict as the new rule allows; the golden id is still checked, through the log.
- test_changes.py: as exact; it pins a DELRANGE that changes nothing, which the manual allows.
- history/faults_clock.py earlier_jump: as strict, for the new rule.
- simulator: stricter on rolled-back machines and passed-over jumps. WEAKER, as declared: a power loss excuses an id, and settle() may restore three times.
- simulator: follower_rolled_back() clears the ids seen, which excuses a breach of P3 (finds/rolled_back_follower_returns_to_an_old_restore_id). forget() did so before too. Auditor::shown returns before its other checks for a passed-over jump's version.

## Verdicts of the tester of the fixes to seats

By reading the diffs of ff39fb76, 7245473d, d5147b0b, 55f0c6ac, 77e120aa, and of seats' branch up to 4bef7c9c. I ran none of these tests.

- WEAKER: sim `Suspects::admit` and `Drills::recover`. In the nemesis every rollback or clone sets `stranger_`, even if no directory changed, so `recover()` then runs `takeover` and `--force`. A group that sticks after a plain rollback now passes there. Help only if a member really has no seat.
- WEAKER: golden `test_a_member_keeps_its_term_and_applies_its_entries`. Old entries are now applied by `dissolve`. No golden log is led from any more, and the check of a later term is gone.
- SLIGHTLY WEAKER: `pair_rig.Site.mend`. Every script gets `help_past_a_stranger`, even `--force`, though it damaged nothing. It should be opt-in.
- SLIGHTLY WEAKER: `group/power_loss_lifts_a_groups_fence`. It also passes if `old` comes back as a standby or stays loading; assert `fenced`. Its docstring still names the deleted SINGLE=1.
- SLIGHTLY WEAKER: e2e `test_only_one_that_went_on_alone_dissolves...` no longer tries `dissolve` on a removed member.
- Changed with the rule, as strict as it allows: tests of `--trust-disk` (deleted or forced); tests of emptied members (e2e pair, history, sim seats, member, group, founding), several of which now also assert no quorum; `lose_b_while_c_is_away`; `quorum_rules_test`; the pair's standing back (sim, e2e; `check_primary_reads` is stricter); `OnBothStopsBoth...`; `WithoutEtcdAPairForks...`.
- As strict: the scripts in `group`, `members`, `limits` and `surroundings`, and the e2e, server and sim tests, that only gained a second member; `group_rig`; `write_golden`; `repairing_standby_blocks_the_takeover`; `emptied_member_never_serves_after_a_restore`.
- As strict: `seats/*` with changed setups, which still try the old trigger where it is allowed.
- As strict or stricter: `test_planted_bugs.py`, and the cases of `model/test_quorum.py`.
- Not read: `quorum.pml` itself, and the commit "Fuzz a founding".

## Verdicts of the tester of the fixes to tools

All by reading; none of these tests was run again.
- d63e42f5 packet_link_test: as strict. The cut must still throw.
- d63e42f5 test_scenarios (field case): stricter on the ship's limit. Slightly weaker on the primary: nothing now shows that its device has no limit. chance.md calls that old check wrong.
- d63e42f5 bulk/diff_fails_if_its_connection_closed..., full-disks/refused_puts_get_deletes_refused: as strict; only the set-up changed.
- d63e42f5 LossyLink.ANarrowOne...: WEAKER on a busy machine. The 0.2 s is the sum of all delays of 15 ms or more, so a real overflow can end as a skip. As strict on a quiet one.
- d63e42f5 test_a_pair_and_its_standby: stricter; a retry needs a shown stall.
- d63e42f5 LateSender.*: as strict; it asserts its precondition, and repeats only the set-up.
- d63e42f5 Space.ALongReader...: the peak's bound is looser, as the trace of its chance failure warrants. "It comes back" is stricter.
- d63e42f5 PendingLeaves...: stricter than at 0.4.0 (threads, a bound on length), though the bound is 4 and was once 3.
- 12f9db15 judging_test: stricter. The five scripts of checks/ changed only in comments.
- 853fc619 when_test: as strict; the fixture gained a lineage.
- 9fd2a1ce test_data, killed import: as strict; the late commit must still change nothing.
- 9fd2a1ce test_data, finished import: as strict on data, with exit 2 for 0. The same refusal breaks I11: finds/resume_refuses_a_pipe_whose_source_died.
- 4bb4b6cd range_proof_test: as strict; a gap counts as a failure in the old cases.
- 4bb4b6cd fuzz/targets/fleet.cpp: fair; records may lack only within declared gaps.

## Verdicts of the tester of the fixes to transfers

Existing tests that 441ec962 and 3cb0cddf changed:
- tests/fleet/largest_frames_test.cpp: additions only; as strict.
- tests/fleet/feed_test.cpp: additions only; as strict.
- tests/transfer/borrow_test.cpp: additions only; as strict.
- tests/transfer/floors_test.cpp: additions only; as strict.
- tests/transfer/delta_size_test.cpp: additions only; as strict.
- 12 scripts in tests/faults/transfers: only `# Known issue` removed; as strict.
Later commits:
- 206f6bba, 3 scripts: only `# Known issue` removed; as strict.
- c2dcfae0, tests/fleet/fleet_rig.{h,cpp}: a new check on refusals; stricter.
- c2dcfae0, tests that set `expects_refusals`: exempt from the new check only; as strict.

`promotion/one_fast_clock_bars_every_later_promotion` runs `promote` and `restore` past the rig, so it now sends `token confirm` itself. Nobody else has checked that.
Nor these two races in set-ups: `full-disks/hopeless_commit_ends_a_standbys_pin` stopped its second standby before the first counted again, and now runs `group wait`.
`members/power_loss_beside_a_full_standby_stops_reads` sends all but the last byte of its commit before it fills the disk.

`pair/takeover_races_the_old_primary` once printed `RIGHT`, and Python then ended with a segmentation fault; 20 repeats passed. The rigs' daemon threads are the likely cause, which is not proven. A script now ends without the interpreter's teardown.
