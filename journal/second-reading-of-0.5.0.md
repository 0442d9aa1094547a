# A second reading of the limits, promises and changed tests of 0.5.0

The reader wrote none of this. All verdicts are by reading, at 56c32392, and nothing was built or run. 08e67e87 and two unlanded changes to the tests of answers were read too.

## The proofs

"Sound" means under the page's assumption: no third party, and nothing that a snapshot leaves out. A TPM, an etcd key or a VM generation ID breaks that assumption. The manual's "no design removes" should state it.

- A single primary that is cut off during a promotion: sound. P7 forces the commit.
- A rolled-back single primary: sound while it reaches no node that knows more.
- A number can be given out twice, after a rollback with the clock or memory: sound, for odds above zero.
- The same for a successor: sound only for restores from one backup, or copies of one follower. "Only a third party could set numbers aside" is false: the primary could give each follower a residue class of its own, and two promoted followers would never meet. The proof also says nothing of the odds, which a clock makes high and a random jump would make small. The rest is a choice.
- `ABANDONED` is not for ever: sound where the restore cannot see the dropping history. Where it can, it is a choice, and the README lists that.
- A restored primary cannot merge a late ship's commits: sound once it has commits of its own.
- A follower whose memory is rolled back: not sound as written. It rests on "P3 keeps its id", but P3 now allows a new id for any rollback that cannot be ruled out, so the follower could take one whenever its clock shows a pause. It is sound if the clocks go back too and there is no link, since that is no pause at all. The rest is a choice.
- A follower that is frozen with its clocks: sound for the number, and not for the promise, which is about `in_step`. Nothing forces it to say `in_step` without a round trip, and `bugs/follower_whose_clocks_stopped_understates_its_lag.md` built that design and dropped it for its cost. A choice.
- A relay that has not heard of a jump: sound.
- The six choices are rightly called so. Three are missing from the README's known issues: the volume that ran elsewhere, the restored primary with no commit that a late ship fences, and a primary's old files that pass for a power loss. The last loses acknowledged commits.

## The rows of "Limits that no design removes"

- The cut-off single primary, the rolled-back volume, its clock or memory, and the relay that has not heard of a jump: sound, as above.
- A pair's takeover beside a clone: sound, by `what-a-pair-cannot-know.md`. The row's "the one that loses" is out of date, since both now stop if both have committed.
- A replaced primary that skips past its successor: no proof. The reason shows that it must skip, and not that it must land on its successor's numbers. A choice. It needs no wrong clock, so the README's `version-given-twice` does not cover it.
- The late ship: "once it has started" claims more than the proof. It should be "once it has made a commit".
- The follower's memory: partly a choice, as above. "Nothing on its machine differs from a pause" is false where the hypervisor has a VM generation ID, as the project's own test machine does. No journal page weighs that.
- The frozen follower: a choice, as above.
- The damaged page that holds back every follower: a choice. `pages-that-no-follower-has.md` says that a hole "is not impossible", and the requirements call it a known issue. It is in the README, and must leave both lists.
- A pin that ends early: no written proof, but sound. Old and new data cannot both fit, so either the pin or commits must give way. Preferring commits is the stated policy.
- A full follower: no written proof, but sound if the new data does not fit beside the old. P5 and "reads go on" make it keep the old version.
- A relay that has not heard of a revocation: no written proof, and no row in limits.md. The proof for a jump carries over. That it lasts without bound is a choice, which the requirements defer.
- The group's five cases: A, B and C are sound. D is sound, but that one empty partner is enough with etcd and no `--members` is a choice against rule 2 of the design. E is sound without a VM generation ID. The requirements ask for a test of each, and none has the resumed member that meets only members that lag, or goes on alone.

## Promises that changed

- P3, a new id for a rollback that cannot be ruled out, and so after a reboot: allowed by the requirements.
- P6: more exact. 0.4.0 stated the exception among its limits, and the rollback is now reported.
- P8: allowed by the requirements. It has the design's words, but for "even on a machine that has left", which should come back. The table of losses still says "None" for a rolled-back or cloned member, and should point to the five cases.
- Waiting: allowed by the requirements and a sound proof.
- Revocation, the last change of a slice, the receiver of a delta file, the library's witness, and `IFUNWRITTEN`: stronger.
- The follower with rolled-back memory has lost the words "until it has a link". That is weaker, against the requirements, and no proof covers a follower with a link. Put them back, and keep the linked case as an open bug.
- A pair's primary that reads stale over HTTP for up to 4 s: narrower than in 0.4.0, but a choice. The requirements say that P1 holds throughout. It is an open bug, and the README lacks it.
- "One known issue ... breaks P1's last sentence and the promise for waiting" is now untrue. Listed issues also break P3, Conditions, Damage, and `in_step`.
- "A relay can lie in status reports" claims too much. limits.md names three cases in which any token's holder can.
- "Both stop once they meet" is true only if both have committed.
- A stolen ship's "no record that it was never meant to have", the library's "last open at its path", and `kIo`'s "may fail": more exact. Each was a stated limit of 0.4.0.
- A former primary killed within 2 s, and a follower's false report: narrower limits.
- New limits that the README lists as open: a slice's order after a rollback, a 0.3.0 follower that stays `diverged`, a stale voucher, and a commit of millions of operations.
- More waiting in groups, no group of one, and the wait for an unknown listed address: allowed by the requirements, and the cost is recorded.
- No `WATCH` with ioredis and node-redis: allowed by the requirements, and shown on Valkey.
- Step 6 wants an expected failure for each open bug. These new rows have none: the three unreported rollbacks, the copied ticket and the forgotten slice, the wait for the cleaner, the refused `SCAN`, and the commit of millions of operations.

## The contradictions

- Z13 is not settled. The journal says "Code. See bugs/", but no file there describes it, and clients.md still says "When it is repeated, `DEL` counts 0". Fix it, or list it as a wrong answer.
- Z18 is not shown to be settled. The README still reports the lost relays, and I found no rerun of `crowd`, which the requirements ask for.
- Z2 is settled only in part, since three unreported rollbacks remain. Z6 rests on an inference about the two answers, as the README admits. Both rows should say so.
- Z1, Z3 to Z5, Z7 to Z12, Z14 to Z17, and Z19 to Z21 are fairly settled.

## Changed tests

- 7d821c8b, both scripts: as strict. Only the set-up waits, and the triggers and verdicts stay.
- 320d7257: as strict. It takes the manual's step, and asserts that it worked.
- 145e209f: WEAKER. The harness now hides a close that a stock redis-py meets, and no test shows the bug. The unlanded `test_a_refused_scan_costs_a_pool_no_request` would mend that, if the harness's reconnection goes with it.
- 56c32392, the benchmark: slightly WEAKER. It now waits out `LOADING` from any whole node, though only a member has the excuse. Limit it to members.
- a2d2b1c3: stricter than the excuse for a segmentation fault, and as strict as 0.4.0. The journal's lines on that excuse are out of date.
- The automatic `token confirm` of the rig: slightly WEAKER still. A directory stays in `Grants.restored` for good, even after a refused restore, so a wrong hold at a later plain restart is confirmed unseen. Forget the directory once it is confirmed. `was_restored` in the fleet's rig is the same. A revocation that the rig misses can only make a script fail.
- `make test-timed`: limits, loads and seeds are unchanged, and CI still runs them. But the machine is quieter, and the journal gives a failure for only five of the sixteen. It is fair for scripts that judge a wait, and `returning_follower_holds_up_commits` failed on 0.4.0 too. It is not fair for `damage/large_values_never_mended` and, in 08e67e87, `damage/primary_mends_one_page_in_seconds`. They ask whether a repair comes within 60 or 90 s, and `reviews_of_damage_hold_up_its_repair` was a real bug that showed only under load, and is partly fixed. Trace them, or move them back.
- The timeout in the 9 kbit story: as strict. It comes only after the deadline, and turns an error into the verdict `WRONG`. The count of commits left can be too high.
- `PendingLeaves.AreStackedAndFolded…`: the bound of 3 on one thread is stricter than 0.4.0. The bound of 2 is now measured when idle, which is fair on threads. On one thread 0.4.0 met it without the pause, so that run is slightly WEAKER, and should not pause. The threaded run has no bound on length, though the journal reads as if 4 remained.
- `test_a_group_that_has_lost_its_majority…`: as strict on the lasting advice.
- The other rows of the last section of `replaced-tests.md`: I agree with the tester of tools, by the journal's account. The lossy link's skip and the field case's primary are still WEAKER.
- `LinkShares.WithoutARate…`: as strict. It gains a lower bound and a second test.
- 504 for 507 in `test_greedy_clients…`, and `READONLY` for `ERR` from a follower, both unlanded: as exact, for the new answers.
- 26c08190: `mending_test.cpp` and the ticket's fuzzer have their checks back.
- b68f97dd: `Drills::recover` now helps only where a member is awaited. That is narrower, though it does not show that the directory changed. `power_loss_lifts_a_groups_fence` no longer passes on `loading` or a standby's state.
- `old-disks/member_machine_put_back` forces the takeover: allowed by the recorded cost of P8, and the verdict stays.
- `Site.mend`: still slightly WEAKER. A member that wrongly lost its vote is helped past, even with `--force`, in any script. Make it opt-in.
- The golden member: still WEAKER, since no log of an earlier release is led from. It needs golden files of a pair.
- `dissolve` on a removed member is still untested. It is now tried on a passed-over one.
- The simulator: the id after a power loss is allowed by the requirements. Clearing a rolled-back follower's ids excuses `restore-id-returns`, which has its own expected failure. The restores in `settle()` stay WEAKER; I did not read them again.
- The finished import's exit 2: as strict on data, as the tester of tools found.

## The ports of the testers' scripts

Of 197 scripts, 132 have the same syntax tree apart from imports and comments, 64 differ, and one has moved to `large/` with the same steps and verdict. All are as strict, apart from the shared rigs above. Most differences are renamed helpers.

- `takeover_of_three…` and `stale_member…`: as strict. They try the plain takeover first, and demand no loss even after `--force`.
- `member_rolled_back_to_a_group_of_one…`: as strict. It still tries the removal, so the old trigger returns if that is ever allowed.
- `removed_member…`: as strict. The removal's exit code is no longer checked, but `whole()` counts the seats.
- `restored_survivor…`: stricter. The lone founder is only offered commits, as it may take none, and a refused last read now fails.
- `delta_file_gives_back_a_withdrawn_range` and `repeated_slice_set…`: as strict. Confirming without repeating the change is the harder case.
- The two scripts on `dissolve`, and `empty_etcd_stops_takeovers…`: only the set-up changed, since no group has one seat.
- The merged thin link keeps each script's rates. It allows a burst of 0.1 s, as one of the originals did. The merged waits for an archive and a range are 10 s longer in some scripts.
