# Speaking only to the previous release

## The problem

Release 0.5.0 spoke to 0.3.0 and 0.4.0. That took three frame layouts, four dead frames, and tests of the peer's release
in 26 files. CI built four old releases, at 80 processor-minutes. Every redesign of feeds or of the group would have had to carry all that.

## What was chosen

A node speaks to 0.5.0, and refuses older ones. The handshake's protocol name (ALPN) is the one place that tells the release, for followers and members alike.

| Question | Options | Choice |
|---|---|---|
| Which names to offer | Only `tidemark/6` and `/5`; or `/3` too | `/3` too. With no name agreed, 0.3.0 and 0.4.0 take *us* for the outdated one, say so, and never read our refusal. |
| How to add to the fleet protocol | Fields in layouts, converted for each peer, as before; or only new kinds | New kinds. A frame is encoded once for all links, and no link rewrites it. 0.5.0 reads any frame whose first byte has 64 added as having every field. |
| How to tell a member's release | A new greeting; a field in each message; the handshake | The handshake. 0.5.0 ignores a member with any other greeting than `group 2`, and 0.4.0 greets just as 0.5.0 does. |
| How to test a refusal | Build old releases; hand-made greetings; a copy of 0.5.0 with its protocol name changed | The last two. That copy speaks the layouts of 0.3.0 and 0.4.0, since 0.5.0 has them. |

No real program of 0.3.0 or 0.4.0 was run against this release. The bytes of the refusal, the welcome and the idle pulse were checked by reading their decoders.

## What stays

- `Appended::takes_notes_in_parts` is still sent, as true, since a primary of 0.5.0 reads it. Whole `FleetNotes` are still taken, since it sends those to a member that has not answered yet.
- Slice definitions stay in `Config::revoked`, and restore ids in `Config::removed`. They are stored, and 0.5.0 reads them there.
- A relay of 0.5.0 can pass on the report of an older follower, whose run has no secret. `Reporters` must not learn one from it, or the follower would be disbelieved once upgraded.
- Everything that reads stored data: entries without chains, notes without tags, slice numbers without a time.

A follower of this release below a relay of 0.5.0 and a primary of 0.4.0 gets no voucher with an uptime. It takes data, but does not say `in_step`.

## Tests

Dropped:

| Test | Reason |
|---|---|
| `group/upgraded_member_confirms_a_reused_id` | It took programs of 0.2.0 and 0.3.0 to make one kind of stored ID. `IdWindow.ASlotForAnyOperationsThatHasTheirSumIsForThoseAlone` now makes that slot by hand. |
| `test_a_primary_that_waited_for_a_follower_becomes_a_pair` | The changelog's steps from `--sync-followers`, which only 0.3.0 and older have. Such a site upgrades by way of 0.5.0. |
| `test_no_earlier_release_takes_a_slices_token` | It tested programs of 0.1.0 to 0.3.0. |
| Three `FrameLayout` tests | They tested the conversion of frames for 0.3.0 and 0.4.0. |

Turned round: `AVoucherWithoutAnUptimeCountsOnceItsVersionIsHeld` and `AreBelievedIfThePrimarySignsAsAnOlderRelease` now require that such a voucher does not count.

Now on golden files, in place of an old program:

| Script | What it no longer shows |
|---|---|
| `restore_beside_an_older_state_directory_feeds_a_revoked_token` | |
| `copy_from_before_the_upgrade_goes_unnoticed`, `crash_in_first_upgraded_start_fences` | A golden witness names no seal of its own release. |
| `upgraded_witness_writes_twice_as_much` | The script sets the attribute of 0.3.0 by hand. |
| `refused_promote_converts_a_witness` | It compares the files' formats, where it used to start 0.2.0 on them. |
| The golden notes of exports and imports | They name versions that only 0.3.0 did not skip, so the test writes another version into its copy. |

All others now run 0.5.0 or its outdated copy. These lose the case that they were written for:

| Script | The case |
|---|---|
| `old_restore_is_forgotten_by_the_next_promotion` | Two restores made by 0.4.0. `Lineage.WhatAnEarlierReleasesJumpAbandonedStaysSoAfterALaterJump` has that lineage. |
| `takeover_in_mid_upgrade`, `upgrade_hides_a_standbys_restore`, `upgrade_forgets_what_an_absent_follower_confirmed` | Directories that ran with `--sync-followers`. They now begin as a plain primary and follower. |
| `second_upgrade_fences_a_primary` | A witness from before canaries, written by a `restore` of 0.1.0 after an upgrade was undone. Golden files cannot stand in: they are older than the canary, and are rightly fenced. The `OlderWitness` tests make it by hand. |
| `upgrade_is_fenced_by_an_earlier_rehearsal` | A witness without an epoch key, written by a `restore` of 0.4.0 after a newer release ran there. Likewise. |
| `seats/upgraded_member_never_counts` | Members that ran with `--trust-disk`, which has had no effect since 0.5.0. |
| `old_follower_never_leaves_a_skipped_history` | The stay in `diverged`, since 0.5.0 leaves by itself. |
| `old_program_makes_a_resend_count_twice` | A start of 0.3.0 on a newer directory. |
| `upgrade_in_the_worst_order`, `outdated_follower_is_refused_slowly`, `test_upgrade.py` | Directories written by the old programs, and the new restore id at an upgrade from them. The golden tests open such directories. |
| `lying_relay_confirms_commits` | The Confirmations frame, which now ends the link. The relay lies in a report instead. |

## A second reading of the tests (model-labelled)

By a tester who wrote none of them.

| Tests | Verdict |
|---|---|
| The scripts that only changed their old program; `test_bad_input`, `revoked_token_still_takes_links_and_memory`, the fuzz samples | As strict |
| `lying_relay_confirms_commits`, `one_relays_reports_stop_a_groups_commits`, `a_sources_large_frame_aborts_the_relay_below` | As strict. The first two would also pass if their hand-made frames were refused, so I read the logs: the caller joins, and the second's primary lists 16,384 followers. |
| `archive_of_the_last_release_has_no_revocations`, `test_upgrade.py` on restore ids | Stricter: no refusal is excused, and the id must stay. |
| The two voucher tests that were turned round | As strict, for the new rule |
| The three dropped scripts and tests, and the `FrameLayout` tests | Weaker but justified: their programs or code are gone, and the stored ID has a unit test. |
| The scripts on golden files, and the golden notes | Weaker but justified. `refused_promote_converts_a_witness` would miss a change that keeps a format's number. |
| The scripts that lose their case | Weaker but justified. The stored forms have unit tests. The three on `--sync-followers` now add little to the other takeover tests. |
| `test_a_group_with_etcd_goes_on_and_loses_nothing` | Justified. Its limit of 60 s was for a pause that is gone, and commits must now go on after each member. |
| `outdated_follower_is_refused_slowly` | Wrongly weakened: `>=` took any restore id that did not fall. It now requires the same one. |
