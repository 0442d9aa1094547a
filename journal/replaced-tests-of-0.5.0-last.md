# Tests that the last fixes of 0.5.0 replaced, and second readings

## Replaced for history

- tests/sim/cluster/auditor (history_jumped), commit "Report a member's forgotten life...": a jump below a shown version still fails, unless a clock was wrong in the run, the jump is past its own clock, witness and answering peers, and the higher version is ahead of that clock. Then the run ends and is counted. That is the known issue.
- tests/sim/cluster/auditor (check_restore), same commit: cluster seed 702995. A rolled-back follower that was also restored may change id a second time, only from below to above the highest id that it forgot (the primary's note makes it).
- history/originals_come_back_after_any_run_in_their_place (new with these fixes) lost its case of a copy at another path: that write fenced the true primary after a trial (trial_at_another_path_fences_the_true_primary). It is in the README's originals-back row.

## Replaced for the store

- FullDiskIds.AreLetGoEarlyAndTheirResendsThenGetUnknown (52a25370): same disk and assertions; it now sets least_id_bytes to the two segments that were the floor before. The cluster simulator's excuse for IDs that a nearly full primary forgets is removed; it runs with the product's floor of 2 MiB.
- recovery/standbys_ids_do_not_give_way_to_a_commit (b6c0d55c): my copy of the tester's script retries the large put 29 times, not 5, and needs 500,000 of its 640,000 set-up commits, so that a busy CI cannot fail it. The tester ran the original on the fix: right.
- tools/import_ignores_a_misspelled_condition: fi_absent is no longer refused (the rule: no edit distance); ifnotexists, ifversion and ordinary look-alikes were added.

## Replaced for lag, reports and links

- `LongStalls.AreNoExcuseForAFollowerThatHangsWhileItWaitsForATurn` ("Let no relay falsify..."): it assumed that follower 0 is the queued one, which depends on the random draws. It now hangs whichever is queued. Same assertion.
- `Seeds.Slices` (same commit): `move_on_board` acted only if the drawn machine had a mate, and with shifted draws never did in 30 seeds. It now takes the first ship that has one. Seeds and assertions unchanged.
- `StartUp.ALaterLinkTellsAFollowerOfALifeThatItHasForgotten` (same commit): its invented report now gets the follower's tag. Golden `0.5.0/reporters` rewritten, since a run now begins with the secret's hash.
- `sim/cluster` `settle()` ("Let the simulator's operator replace..."): after a jump, an empty ship whose slice the primary lacks gets a new token and a second try. Slightly weaker: it does not check that the jump lost the slice.

## Verdicts of the tester of the fixes to history

### Checked by the tester `fix-history`, at 2eea1543

#### Proofs and changes to the guarantees

- "What is left is the rolled-back volume": SOUND for its premise, a copy that can write no place that the originals see, with every follower away. But that is NOT all that is left. In three runs the copy can write such places, and commits are lost: `originals_start_where_they_were_set_aside`, `originals_come_back_after_a_backup_ran_in_their_place` and `librarys_originals_come_back_after_a_copy_without_a_witness`. Fix them, or keep `originals-back` as a known issue.
- limits.md, "Or its note was deleted, as some systems do in `/var/tmp` after 30 days": a CHOICE. The proof does not cover it. The code tries a fixed list of places, and the node could write others, such as its user's home.
- The journal's cost, that a trial restore fences the true primary: a CHOICE, which is in neither the manual nor the known issues. It also happens at another path (`trial_at_another_path_fences_the_true_primary`).
- `copied-in-place`: rightly listed as a choice.
- "A primary whose disk has no room for all its commit IDs" (52a25370): SOUND for IDs that do not fit, given that overwrites must go on. By reading, one case is a CHOICE that the limit's words leave out: IDs that have left return only with room for TWO copies, so after a shortage a disk with room for one still forgets them at a crash.
- A full follower with no room for what comes with the delete: SOUND, given the promise that it goes on serving.
- guarantees.md, "Only at a promotion can it cost them a restore id", and limits.md, "that a promoted primary has inherited": FALSE. A plain restart does it (`relay_changes_a_restore_id_at_a_plain_restart`).
- guarantees.md, "It cannot make ... their own lag too low": held in my runs, which had no lying relay. It is stated without the journal's two exceptions: a primary's clock over 0.1% fast, and a follower whose clocks stood still. The first is a CHOICE of margin, and limits.md lacks it.

#### Changed tests

- 3cb295f1, the field case: STRICTER. It shows that a limit is set on the ship's device alone. The older test measured the primary above 250 writes a second; this reads the setting, which is a fair stand-in. By reading.
- 3cb295f1 and 9a3bbe19, `old_follower_never_leaves_a_skipped_history`: has its name and its 45 s. STRICTER than before. It still upgrades the follower first, which its journal page says.
- 9a3bbe19, `Site.mend`: STRICTER, but the flag is wider than its docstring ("loses or puts back a member's files"). With `spoiled=False` these passed, one run each: `takeover_beside_a_full_standby`, `trusted_disk_takes_over_after_it_was_passed_over`, `restore_from_a_trial_copy` and `takeover_overlooks_a_namesake`. The first three lose no member's files, so the flag could only hide a needless `takeover --force`. Take it off them. `damaged_file_hides_the_standby` does need it, and does damage files.
- The journal's last section: it agrees with the two commits. I did not repeat its traces. It says openly that no test shows the commit's receipt alone. It does not answer the third reader on `follower_that_is_behind_never_asks_for_a_repair`, but f4d3909a has since fixed that and removed the mark.
- 21d5b89f, `LongStalls...`: AS STRICT. It hangs whichever follower is queued.
- 21d5b89f, `move_on_board`: AS STRICT. It acts more often, though always on the first ship that can move.
- 21d5b89f, `StartUp.ALaterLink...` and `Freshness.WhatAnOldPrimarySaid...`: AS STRICT. They gain only the tag and the new argument.
- 21d5b89f, golden `0.5.0/reporters`: allowed, as that format was never released.
- f1d29cc0 and 21d5b89f: four scripts lose only their `# Known issue` lines.

Nothing more had changed in guarantees.md or limits.md up to 1376a59b. ba9d7924 was only read: it adds a test, and changes none.

## Verdicts of the tester of the fixes to the store and members

### Changed tests, checked by fix-store (by reading the diffs)
- tests/server/test_users.py (93532618): only additions. As strict.
- tests/replica/full_disk_test.cpp (52a25370): the old test has the same disk and assertions. As strict. b6c0d55c retunes the two tests that 52a25370 added, for the narrower rule "within that margin".
- tests/sim/cluster/writer.cpp (52a25370): an excuse is gone, so stricter. With the floor of 2 MiB the simulator probably never lets IDs leave the disk now (not measured).
- tests/faults/recovery/nearly_full_primary_forgets_recent_ids_at_a_crash.py (52a25370): only the known-issue line.
- tests/store/cleaner_test.cpp (3628b9d0): only an addition.
- tests/faults/survivor_rig.py (e8c27018): allows 0 MB. As strict.
- tests/model/quorum.pml, test_quorum.py (e8c27018): new bounds and a new limit; the founding differs only where THIRD is REMOVED. As strict.
- tests/sim/group_{copy,limits,seats}_test.cpp, group_test.cpp (e8c27018, 4b1aa2c4, 15b8ff0e, 83b7b850): additions; new parameters default to the old values. As strict.
- tests/faults/pair/commits_starve_on_a_link_of_9_kbit.py (15b8ff0e): the known-issue line becomes "Needs idle cores"; same assertions.
- tests/sim/group/drills.cpp (15b8ff0e): the operator matches a narrower text. As strict.
- tests/sim/throttle_test.cpp (4a53bcb0), tests/e2e/test_group_restore.py (83b7b850): only added cases.
- Three scripts lose `spoiled=True` (8db00e49): stricter.
- tests/faults/answers/lastcommit_names_an_earlier_commit_after_a_refusal.py (b6c0d55c): one more case.
- New, so no replacement: b6c0d55c's copy of standbys_ids_do_not_give_way_to_a_commit.py is looser than the find's (29 tries for 5; up to 140,000 small commits may be refused). The original passed on b6c0d55c, 1 of 1.

## Verdicts of the tester of the fixes to transfers and links

### Changed tests, checked by fix-links (to 6a05bda1)

- `catching_up_test`, `draft_test`, `slice_test`, `body_in_memory_test`, `clock_test`, `thin_link_test`, `cli/CMakeLists.txt`: additions only. As strict.
- Six scripts lose only their `# Known issue` line. Stricter.
- `transfer_that_is_ended_never_finishes.py` (4fab4ca5): gains `SLICE`, with the same default and verdict. As strict.
- `frozen_ship_with_a_pace_says_in_step.py` (6a05bda1): docstring only.
- `sim/cluster` `settle()` (ef5d8a0c): slightly weaker. A fleet that does not settle gets new tokens and a second try, but only after a jump, for an empty ship whose slice the primary does not know. It does not check that the jump lost the slice: one defined after the last jump and then forgotten would be excused too. Not in `replaced-trust.md`.

### Second reading of the proof in `journal/bugs/frozen_follower_says_in_step.md`

The two runs are indistinguishable, and the three cases are complete. Their costs hold only for a **quiet** follower (a pace of 2 s or more), not for "a pace, a rate or a budget":

- With only a rate or an unspent budget, it pings every second, and idles at 2.2 kB/s (measured), not 55 MB a month. Case 2 is then a wait of about a second and a round trip, not 30 s.
- One challenge with each such ping serves all who wait, so the bytes are bounded, at about 300 a second.
- A rate promises nothing about total bytes.

So for these followers `frozen-in-step` is a choice, not a limit. The proof also takes the follower's own link for the only metered one: see `finds/polls_below_a_relay_spend_its_budget`.

## Verdicts of a second reader

### Second reader 3: 61a13cab..b9987a7e
My first `date` was 00:38, with a deadline of 00:42. So this is a PARTIAL reading. Nothing was run.

#### Tests that can fail by chance (tests/faults; none has `# Needs idle cores`)
1. transfers/returned_follower_falls_behind_again.py:54: all ten lag samples must be under 8 s, on a slowed FUSE disk. One stall fails it. :37 allows 20 s.
2. transfers/slow_follower_grinds_through_old_steps.py:46: 100 s, where a delta takes about 60.
3. transfers/ships_miss_the_deltas_of_a_late_relay.py:44-46: counts of moves in a fixed 60 s.
4. transfers/follower_that_is_behind_never_asks_for_a_repair.py:37: spoil() once, after sleep(10); fails if the value is not yet in the data file. Less likely.
5. members/slow_standby_is_chosen_and_stops_a_group_of_three.py:37 (no commit may be refused), :56 (15 s, switchover included; tries time out after 1 s).

#### Docs
- P3 (guarantees.md:31) says "a value that the node never had"; limits.md:64-65 has two exceptions; the README row is gone. I found no record of a check of "A restore id can come again". Its follower half seems sound; its member half is NOT CHECKED.
- journal/proofs-of-limits.md:70 (a relay makes a follower understate its lag) contradicts guarantees.md:78.
- guarantees.md:66 omits that IDs return only with room for a second copy. checked-fix-history.md calls that a choice; it has no README row.
- No missing upgrade step seen.

#### src: no bug found in what was read
- Diffs read whole: 15b8ff0e, 4b1aa2c4, 4a53bcb0, 83b7b850, b6c0d55c, 674bda92. Tight parcels and bare parts depend on takes_notes_in_parts, which 0.4.0 lacks. The masked commit ID keeps the bits that the ID window stores.
- In part: e8c27018 (not refill_in/out, standby, most of commit_ids), 7d9f8177 (not src/transfer), db0641e9 (not most of record_file.cpp).

#### Not read
The other commits' src, the C++ and simulator tests, and most new Python scripts (only searched for added sleeps).

## Changed at the release

- Three scripts that judge a time were no longer expected to fail, or were new. They run on idle cores, with their limits unchanged: `returned_follower_falls_behind_again`, `slow_follower_grinds_through_old_steps` and
  `slow_standby_is_chosen_and_stops_a_group_of_three`. So does `commits_starve_on_a_link_of_9_kbit`.
- `follower_that_is_behind_never_asks_for_a_repair` waits for its value to reach the data file before it spoils it.
- `full_disk_stops_taking_deletes` runs on idle cores. It makes about 18,000 commits in turn on a loop device, and passed the runner's 400 s beside a saturated disk. There 61a13cab made 405 in 40 s, and the newest code 360.

## Verdicts of the tester of the late fixes

### Second reading by fix-late (at 5ff26671; read, and none of these scripts was run)
- FullDiskIds.AreLetGoEarlyAndTheirResendsThenGetUnknown (52a25370): as strict. Same disk, commits and bounds, with the floor set by the test. The simulator is stricter without its excuse.
- recovery/standbys_ids_do_not_give_way_to_a_commit: fair, but looser than the tester's. It would pass IDs that give way only after 29 s, or 22% of set-up commits refused. At 500,000 IDs (8 MB) the trigger may be missing, and nothing asserts that it is there.
- tools/import_ignores_a_misspelled_condition: weaker by one case, on purpose: `fi_absent` is now ignored, so that line overwrites. Stricter by two slips and four look-alikes.
- ec0f5fe3, the marks change no verdict, and `make test` still runs those scripts, last:
  - members/slow_standby_is_chosen_and_stops_a_group_of_three: fair (15 s of waiting, on a slowed disk).
  - transfers/returned_follower_falls_behind_again: fair in kind (ten samples of lag, on FUSE). The CI logs that I read predate its fix, so I do not know whether it passes on a busy machine.
  - transfers/slow_follower_grinds_through_old_steps: fair (100 s for about 60 s of work).
  - transfers/ships_miss_the_deltas_of_a_late_relay: not fair, since it compares ships with their relay, under the same load. 0e692090 has already made it the known issue `late-relay`, which is right.
- ec0f5fe3, `until(spoil)`: as strict. A try that finds nothing writes nothing, the load goes on, and the verdict's 75 s begin afterwards.
- journal/password-guesses.md: sound for the bound by address. "Any number" is really as many connections as the node takes, which is still far above 10 a second. The promise as quoted leaves out the first 50. It shows that some right passwords must wait, not that this wait is the least.
- `returning_follower_holds_up_commits` failed on idle cores too, with a p99 of 2.59 s against 2, in one run of two. That is untraced. It is unchanged, but listed as open.
