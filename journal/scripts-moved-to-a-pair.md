# The scripts that moved to a pair

At bd0e122, 128 fault scripts used `promote` or `--sync-followers`. That option is gone, and `promote` no longer claims to lose nothing. Deleting
the scripts would have thrown away the best list that we have of what goes wrong at a change of primary. So each fault is now tried on a pair.

| Option | Verdict |
|---|---|
| Leave each fault on the followers | Too weak alone: followers confirm nothing now, so most scripts could not fail. |
| Move it to the standby | Chosen wherever the old victim was a node that confirmed. |
| Also run it on three members without etcd | Chosen for clones and disks that go back. "The standby is cut off and a depot confirms" has no twin in a pair, where nothing is acknowledged then. |

`pair_rig.Site` notes every acknowledged commit. The old scripts mostly ended at a refusal. Most new ones go on: every member comes back, and with no
operator all must count, take a commit and hold every earlier one, as must the followers. Every `ID` now has `SINCE`.

To see that they can fail, I gave every member `--trust-disk`. All six scripts in which clones take turns then lost 20 or 21 commits.

## What the move found

| Script | Finding |
|---|---|
| `pair/takeover_overlooks_a_namesake` | An empty machine with the cut-off standby's name took its seat, and confirmed 200 commits. One plain `takeover` then lost them. |
| `pair/stale_standby_takes_over` | `takeover --force` on a primary without a quorum was refused, with the advice to run just that. |
| `pair/restore_on_a_replaced_primary` | `restore --from` took a member's witness for proof that no later commit exists, and needed no `--force`. |
| `full-disks/synchronous_follower_fills_its_disk` | A small commit just after the delete got `NOSPACE`. |
| `limits/long_waits_for_followers_do_not_show_in_status` | Commits waited 6 s each, and status said nothing. |
| `pair/commits_starve_on_a_link_of_9_kbit` | No commit in 100 s, where 0.3.0 made 1,000 within 40 s. The members' heartbeats alone are more than that link carries. [Commits now cross it](a-pair-on-a-thin-link.md), but not yet 1,000 in 40 s. |

My first version of the namesake script hid the loss: a ship showed the standby a later version, which fenced it. A follower's word forbids, so a script about
the members' rules must keep followers away from the survivor.

## Where a pair asks more

- Its members need 256 kbit/s between them.
- When every state directory is copied at once, an operator must vouch for one. Before, a follower's call did.
- A standby that gets a new disk and a new address at once looks like a namesake, so the primary must first be told to take over, unless the old one [was stopped cleanly](what-a-pair-cannot-know.md).
- Commits are refused soon after the standby falls silent. Before, they waited.
- `restore` refuses a member's directory. Scripts check that, and for `--from` then empty the directory as an operator would.
- In three known issues of 0.3.0 twins take turns, and that is safe now. If the cut-off original keeps running while its clone confirms, a takeover on it loses those commits. That is a documented limit.
- Two others put a follower back. Done to the member that took over, with the old primary still there, that is the documented limit of a pair.

The known issues of 0.3.0 are marked † below. The others that the design removes have `old-disks/moved_primary_never_hears_a_ship_below_a_relay`,
`group/upgrade_in_the_worst_order` and `group/rolled_back_member_while_etcd_is_down`.

## How to read the tables

An old script with no folder was in `promotion/`, and a successor with none is in `pair/`. "Stays" means that the old script still runs, without the option. The
outcomes that a script rules out are **loss** of an acknowledged commit, a **fork**, a commit applied **twice**, a forgotten **revocation**, a **stall** and a needless **refusal**.

### A node that had confirmed goes back

| Old script | Fault | Outcome | Now |
|---|---|---|---|
| `promote_trusts_a_depot_put_back` | Data directory put back, or both directories wiped; a newcomer joins | Loss | `takeover_trusts_a_standby_put_back`, `takeover_trusts_an_emptied_standby`. |
| `promote_trusts_a_ship_put_back` | Both directories put back | Loss | `takeover_trusts_a_machine_put_back`. |
| `promote_trusts_a_depot_restored_from_a_backup` | Restored from an old backup after the primary's loss | Loss | `takeover_trusts_a_restored_standby`. |
| `promote_trusts_a_restored_follower` | Restored from its own backup while the primary runs | Loss | `takeover_trusts_a_standby_that_is_catching_up`. |
| `restore_from_keeps_an_old_list` | Put back, then `restore --from`; a newcomer joins | Loss | `restore_from_hides_a_put_back`. |
| `restore_hides_that_a_machine_was_put_back` | Put back, `restore`, slow catch-up | Loss | `restore_hides_that_a_machine_was_put_back`. |
| `restore_after_a_start_hides_a_put_back` | The same, with a start before the `restore` | Loss | `restore_after_a_start_hides_a_put_back`. |
| `second_restore_forgets_what_was_confirmed` | Restored in place, then from a backup; slow catch-up | Loss | `second_restore_forgets_what_was_confirmed`. |
| `undone_promotion_forgets_what_was_confirmed` | The change of primary is called off by a restore; slow catch-up | Loss | `undone_takeover_forgets_what_was_confirmed`. |
| `undone_promotion_never_confirms_again` | Called off likewise; then a commit and a handover | Stall | `undone_takeover_forgets_what_was_confirmed`. |
| `undone_promotion_never_rejoins` | Called off before the heir ever ran | Stall | Stays. `undone_takeover_forgets_what_was_confirmed`. |

### Clones and namesakes

| Old script | Fault | Outcome | Now |
|---|---|---|---|
| `clone_answers_for_its_twin` | A renamed clone starts in place of the twin that confirmed | Loss | `clone_answers_for_its_twin`. |
| `clone_is_promoted_without_its_twin` | That clone is told to lead | Loss | `clone_answers_for_its_twin`. Every survivor is told to. |
| `namesake_clone_answers_for_its_twin` | The same under one name † | Loss | `namesake_clone_answers_for_its_twin`. |
| `clones_take_turns_unseen_by_the_standby` | The clone was seen last, and the original confirms | Loss | `clones_take_turns_unseen_by_the_standby`. |
| `old_name_counts_though_its_clone_has_the_list` | The clone calls after the cut, and the original confirms | Loss | `clone_that_has_called_answers_for_its_twin`. |
| `only_follower_and_its_clone_take_turns` | The clone confirms, and the original starts † | Loss | `standby_and_its_clone_take_turns`. |
| `all_followers_and_their_clones_take_turns` | The same for every node † | Loss | `all_nodes_and_their_clones_take_turns`. |
| `promote_overlooks_a_namesake` | A second machine of one name confirms while the first is cut off | Loss | `takeover_overlooks_a_namesake`. |
| `false_clone_counts_twice` | Renamed while its last words are delayed | Too few copies | `renamed_node_counts_twice`. |
| `renamed_follower_without_its_witness_counts_twice` | Renamed, with its witness lost | Too few copies | `renamed_node_counts_twice`. |
| `copy_that_calls_first_stops_commits` | A renamed copy starts before the original | Stall | `copy_that_calls_first_stops_commits`. |
| `slow_clones_take_the_id_and_stop_commits` | Four clones on narrow links | Stall | `slow_clones_take_the_seat_and_stop_commits`. |

### Renames, moves, damage and room

| Old script | Fault | Outcome | Now |
|---|---|---|---|
| `all_followers_renamed_stop_commits` | All are renamed | Stall | `all_members_renamed_stop_commits`. |
| `renamed_depot_stops_commits` | Renamed and back | Stall | `renamed_standby_stops_commits`. |
| `old_name_is_forgotten_at_a_restart` | The same around a restart of the primary | Stall | `renamed_standby_stops_commits`. |
| `moved_follower_stops_commits` | Moved to a new disk, or address too | Stall | `moved_standby_stops_commits`. |
| `moved_heir_lists_itself` | The heir is moved | Refusal, listing | Stays. `moved_standby_stops_commits`. |
| `site_moved_to_new_disks_stays_fenced` | Every node is moved | Stall | Stays. `site_moved_to_new_disks_stays_fenced`. Both now take an operator's step. |
| `rebuilt_follower_waits_after_a_damaged_list` | `fleet` damaged, the confirmer rebuilt | Stall | `rebuilt_standby_waits_after_a_damaged_list`. |
| `damaged_fleet_file_hides_followers_from_promote` | `fleet` damaged, the standby down and then slow | Loss | `damaged_file_hides_the_standby`. It damages `member` too. |
| `full-disks/synchronous_follower_fills_its_disk` | The confirmer's disk fills | Loss, stall | Itself, on a pair. |
| `unfinished_promotion_needs_force_after_a_start` | A full disk ends the command, which is repeated | Refusal | Stays. `takeover_on_a_full_disk_needs_force`. |
| `full-disks/promote_blames_the_fleet_for_a_full_disk` | The heir's disk is full | Advice that loses commits | Stays. `takeover_on_a_full_disk_needs_force`. |
| `refused_promote_cuts_a_primarys_log` | A bad sector in the log, then a refused command | Loss | Stays. `refused_commands_cut_a_primarys_log`. |
| `fenced_start_spoils_the_list_for_a_promotion` | The standby is started as a single primary, under another name | Loss | Stays. `standby_is_started_as_a_single_primary`. On a single primary, silence no longer refuses. |

### The standby misses commits

| Old script | Fault | Outcome | Now |
|---|---|---|---|
| `promote_overlooks_a_follower` | Cut off or stopped while a follower joins † | Loss | `takeover_overlooks_a_follower`, `stale_standby_takes_over`. |
| `fixed/stale_promote` | Stopped | Loss | Stays. `stale_standby_takes_over`. |
| `fixed/sync_promote_loses_acks` | Stopped, and the holder is down | Loss | `stale_standby_takes_over`. |
| `promote_trusts_an_old_call` | Stopped after the primary, which alone restarts | Loss | `stale_standby_takes_over`. |
| `promote_passes_over_the_old_primary` | The old primary runs with a mistyped state directory | Loss | Stays. `takeover_passes_over_the_old_primary`. |
| `handover_loses_what_the_standby_was_told_of` | A planned stop, with a slow link | Loss | `handover_loses_what_the_standby_was_told_of`. |
| `stopping_primary_makes_no_last_seal` | A planned stop, with a long seal interval | Loss | Stays. `handover_loses_what_the_standby_was_told_of`. |
| `promote_misses_that_sync_was_turned_on` | Away while the primary begins to wait for copies | Loss | `standby_misses_that_a_pair_was_made`. |
| `stopped_primary_restarts_with_sync` | The same, having joined while a ship was at sea | Loss | `standby_misses_that_a_pair_was_made`. |
| `lying_relay_confirms_commits` | A peer lies † | Too few copies | `lying_relay_confirms_commits`. |
| `promote_believes_a_revoked_node` | A revoked node has a foreign list | Loss | `takeover_believes_a_revoked_node`. |
| `limits/promote_overlooks_a_follower_that_a_full_list_dropped` | 17,000 reported namesakes | Loss | `takeover_overlooks_a_follower_that_a_full_list_dropped`. |
| `promote_ignores_what_a_late_caller_holds` | The old primary gets through during the command | Loss | `takeover_races_the_old_primary`. |
| `second_promote_overlooks_a_told_ship` | The same, and the command is repeated | Loss | `takeover_races_the_old_primary`. |

### The replaced primary

| Old script | Fault | Outcome | Now |
|---|---|---|---|
| `replaced_primary_acknowledges` | It restarts with a follower beside it | Fork | `replaced_primary_acknowledges`. |
| `fixed/split_brain` | It restarts within reach | Fork | Stays. `replaced_primary_acknowledges`. |
| `torn_tail_lets_a_replaced_primary_commit` | The same with a torn log | Fork | Stays. `replaced_primary_acknowledges`. |
| `cut_off_primary_acknowledges` | It is cut off, and runs on † | Fork | Stays. `old_followers_are_never_told`. For a single primary it is a limit. |
| `promote_exits_0_with_a_follower_untold` | A ship crashes during the command | Fork | `untold_ships_confirm_for_the_old_primary`. |
| `promote_leaves_a_relays_ship_untold` | A ship loses its relay during it | Fork | `untold_ships_confirm_for_the_old_primary`. |
| `promote_takes_a_ships_reports_for_its_hearing` | A link works one way | Fork | `untold_ships_confirm_for_the_old_primary`. It is the members' link, each way in turn. |
| `told_follower_confirms_for_the_old_primary` | A follower has a full disk, or is restored | Fork | `full_follower_confirms_for_the_old_primary`, `restored_follower_confirms_for_the_old_primary`. |
| `told_follower_introduces_a_newcomer` | A follower is emptied, and a newcomer joins | Fork | `told_follower_introduces_a_newcomer`. A new member joins too. |
| `told_follower_put_back_confirms_again` | A follower is put back † | Fork | `told_follower_put_back_confirms_again`. |
| `told_follower_put_back_and_restored_confirms_again` | And restored † | Fork | `told_follower_put_back_and_restored_confirms_again`. |
| `promote_again_deposes_the_primary` | The command is repeated on it | Loss, fork | Stays. `takeover_again_deposes_the_primary`. |
| `standby_with_a_source_ignores_the_primary` | The command is given beside a running primary | Fork | Stays. `takeover_again_deposes_the_primary`. |
| `bulk/empty_force_option_forces` | `--force=` | Loss, fork | Stays. `takeover_again_deposes_the_primary`. |
| `promote_forgets_the_fence` | It is told to lead after hearing of its successor, or put back | Loss | Stays. `takeover_forgets_that_it_was_replaced`, `primary_put_back_takes_over`. |
| `restore_on_a_replaced_primary` | Its running successor's backup is restored on it | Loss | Stays. `restore_on_a_replaced_primary`. |
| `restore_on_the_former_primary` | The same once that has died | Loss | Stays. `restore_on_a_replaced_primary`. |
| `restore_from_a_trial_copy` | A trial's backup is restored on the primary | Loss | Stays. `restore_from_a_trial_copy`. |
| `group/replaced_group_takes_doomed_commits` | All members return after a promotion | Fork | Stays. `replaced_pair_takes_doomed_commits`. |
| `group/power_loss_lifts_a_groups_fence` | They lose power once fenced | Fork | Stays. `replaced_pair_takes_doomed_commits`. |

### Earlier releases

| Old script | Fault | Outcome | Now |
|---|---|---|---|
| `old_follower_is_never_told` | An old depot stays with the old primary | Fork | `old_followers_are_never_told`. |
| `old_follower_forgets_the_promotion` | Both restart | Fork | `old_followers_are_never_told`. |
| `old_ship_is_never_told` | An old ship with no fleet port; a clean restart | Fork | `old_followers_are_never_told`. |
| `ship_below_an_old_relay_is_never_told` | A ship below an old relay | Fork | `old_followers_are_never_told`. |
| `newcomer_introduced_by_an_old_release` | A ship joins beside an old depot | Loss | `newcomer_introduced_by_an_old_release`. |
| `promote_trusts_an_old_relays_last_report` | An old relay's report is stale | Loss | `takeover_trusts_an_old_relays_last_report`. The relay runs 0.3.0, as 0.2.0 is refused. |
| `old_relay_hides_commits_that_did_not_wait` | The same without the option | Loss | `takeover_trusts_an_old_relays_last_report`. |
| `promote_in_mid_upgrade_skips_a_peer` | The standby is upgraded first, and the holder dies | Loss | `takeover_in_mid_upgrade`. |
| `old_follower_of_a_primary_without_lists_is_never_told` | The same, with an old primary and depot running on | Fork | `takeover_in_mid_upgrade`. |
| `old_ship_of_a_primary_without_lists_is_never_told` | And an old ship | Fork | `takeover_in_mid_upgrade`. |
| `promote_trusts_a_restored_follower_of_an_old_release` | 0.2.0 restores the confirmer | Loss | `upgrade_hides_a_standbys_restore`. |
| `upgrade_hides_a_followers_restore` | It is then upgraded | Loss | `upgrade_hides_a_standbys_restore`. |
| `promote_without_a_list_trusts_a_restored_old_follower` | The same in a site of 0.1.0 | Loss | `upgrade_hides_a_standbys_restore`. |
| `upgrade_drops_absent_followers_from_the_list` | The primary is upgraded while the holder is away | Loss | `upgrade_forgets_what_an_absent_follower_confirmed`. |
| `follower_upgraded_in_the_outage_gets_no_list` | A depot is upgraded in the outage | Refusal | `takeover_waits_for_followers`. |
| `restore_lists_itself_through_an_old_relay` | `restore` asks a relay of 0.1.0 | Refusal, listing | None: such a relay is refused, and the list refuses nothing. |

### Resends

| Old script | Fault | Outcome | Now |
|---|---|---|---|
| `promotion_forgets_the_ids_of_a_burst` | A kill after a burst, also at 20 ms | Twice | `takeover_forgets_the_ids_of_a_burst`. |
| `generous_cap_skips_ids` | The same at 1 Gbit/s | Twice | `takeover_forgets_the_ids_of_a_burst`. |
| `promote_leaves_the_newest_ids_with_a_level_peer` | At 1 Mbit/s | Twice | `takeover_forgets_the_ids_of_a_burst`. |
| `level_heir_lacks_ids` | A clean stop at 100 kB/s | Twice | `takeover_forgets_the_ids_of_a_burst`. |
| `handover_to_a_standby_just_back_forgets_ids` | The standby was down during the burst | Twice | `handover_to_a_standby_just_back_forgets_ids`. |
| `one_pause_stops_ids_for_good` | The standby is paused | Twice | `one_pause_stops_ids_for_good`. |
| `ids_starve_a_slow_link_that_drops` | 9.6 kbit/s, reset every 7 s | Stall | `commits_starve_on_a_link_of_9_kbit`, `commits_starve_on_a_link_of_256_kbit`, `ids_starve_a_slow_link_that_drops`. **The first fails.** In the last it is a follower's link. |
| `fleet/ids_stop_a_promotion_over_a_ships_link` | 300,000 IDs, and one commit to fetch at 2 Mbit/s | Stall | `ids_stop_a_takeover_over_a_slow_link`. |
| `damage/resend_after_a_crash_applies_twice` | A kill under load | Twice | Itself, on a pair. |
| `damage/conflict_is_answered_before_followers_hold_it` | A conflict during a cut | Twice | Itself, on a pair. |
| `damage/resend_applies_twice` | A commit and a conflict are resent across a handover | Twice | Stays. `takeover_forgets_the_ids_of_a_burst`, `damage/conflict_is_answered_before_followers_hold_it`. |
| `clients/booking_example_confirms_what_no_follower_holds` | A client retries during a cut | Loss | Itself, on a pair. |
| `damage/groups_share_no_ids` | A whole group is lost, and an ID has no `SINCE` | Twice | `damage/resend_after_a_restore_applies_twice`. Such an ID is refused. With `SINCE` it gets `UNKNOWN`. |

### Revocations

| Old script | Fault | Outcome | Now |
|---|---|---|---|
| `revocation/fenced_primary_takes_a_revocation` | Made on the replaced primary | Revocation | Stays. `replaced_primary_takes_a_revocation`, `takeover_forgets_a_revocation`. |
| `revocation/promote_drops_the_revocations_of_the_peer_it_catches_up_from` | Made while the standby is away and a relay is not | Revocation | Stays. `takeover_forgets_a_revocation`. |
| `revocation/replaced_primary_keeps_a_revocation_to_itself` | Only the old primary has it, and returns | Revocation | Stays. `takeover_forgets_a_revocation`. |
| `revocation/revocation_that_met_a_full_disk_is_never_saved` | The heir's disk is full | Revocation | Stays. `revocation_that_met_a_full_disk_is_never_saved`. |

### Needless refusals

| Old script | Fault | Outcome | Now |
|---|---|---|---|
| `promote_counts_told_ships_as_untold` | A hung primary, and ships below a depot | Refusal | Stays. `takeover_waits_for_followers`. |
| `promote_misses_a_quiet_ship` | A ship with a long pace | Refusal | Stays. `takeover_waits_for_followers`. |
| `promote_refuses_a_ship_that_has_just_started` | A ship starts during the command | Refusal | Stays. `takeover_waits_for_followers`. |
| `handover_to_a_new_standby_is_refused` | A ship is at sea | Refusal | Stays. |
| `rescue_is_refused_for_a_ship_at_sea` | The same, in a rescue | Refusal | Stays. |

### The option was a means

| Old script | Fault | Outcome | Now |
|---|---|---|---|
| `bulk/empty_option_swallows_the_next` | `--name=` before another option | That is dropped | Stays. The other is `--password-file`. |
| `clients/server_stall_closes_pipelines` | Commits wait for 40 s | Closed connections | Itself, on a pair. A pair soon refuses commits, so a single primary's frozen disk holds them too. |
| `limits/echo_behind_a_commit_is_not_counted` | Large replies behind waiting commits | Memory | Itself, on a pair. Likewise with a frozen disk too. |
| `limits/abandoned_commits_fill_the_buffers_and_reads_fail` | Resends while the confirmer is down | Memory | Itself, on a pair. |
| `limits/commits_that_wait_for_followers_grow_memory_without_bound` | 1,200,000 of them | Memory | Itself, on a pair. |
| `limits/long_waits_for_followers_do_not_show_in_status` | A delay of 6 s | Status | Itself, on a pair. |
| `fleet/slow_followers_hold_up_synchronous_commits` | Slow snapshots across a restart | Stall | Itself, on a pair. It times each commit until the fast follower has it. |
| `fleet/slow_followers_that_come_in_turn_hold_up_commits` | Slow followers join in turn | Stall | Itself, on a pair. Likewise. |

### About promotion itself

| Old script | Fault | Outcome | Now |
|---|---|---|---|
| `fleet/paused_heir_understates_second_hand_lag` | A paused heir | Status | Stays. |
| `fleet/relay_is_taken_for_its_own_clone` | Two quick restarts | Listing | Stays. |
| `replaced_primary_takes_a_forget` | `forget` on a fenced primary | Listing | Stays. |
| `refused_promote_converts_a_witness` | A refused command on files of 0.2.0 | They stay usable | Stays. |
| `old-disks/moved_node_inherits_a_copy_count` | The heir is moved into the primary's place | A false fence | Stays. |
| `group/follower_with_abandoned_commits_joins` | A follower with abandoned commits becomes a member | Restore id | Stays. |
| `former_primary_restarts_before_it_rejoins` | The old primary restarts as a follower | Restore id | Stays. |
| `promoted_primary_tells_of_a_false_rollback` | A kill in the roll call | Restore id | Stays. |
| `old-disks/failback_hides_a_rollback` | A follower is rolled back during a failback | Restore id | Stays. |
| `old-disks/promotion_hides_a_rollback` | During a promotion | Restore id | Stays. |
| `old-disks/rollback_just_after_a_promotion` | Just after one † | Restore id | Stays. |
| `old-disks/restore_id_comes_again` | A restored follower is rebuilt | Restore id | Stays. |
