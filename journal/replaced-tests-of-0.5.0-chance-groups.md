# Chance failures in the tests of pairs and groups

No limit, timing or seed changed, and no fault of the product was found. A [second reader](second-readings-of-the-chance-failures.md) has judged each change.

Repeats alone showed little, so some runs had two aids. A preloaded library delayed the nodes' threads by up to 80 or 200 ms at random. A patched
build made a former primary refuse a new connection's first read at once, and not only 2 s after it stepped down.

## Seen to fail

- **`Ledger.is_held_by` in `pair_rig.py`** built its message even when the check passed, and the message spelt out every value read. That took
  0.95 s of CPU for 60 MB, under Python's lock. The members' links run through the same process, so the primary lost its standby and refused the next commit.
  `members/rescue_of_a_member_is_refused` failed so once. Cut down to one fault and with the delays, it failed 4 of 88 runs, and 0 of 64 since. The check is the same.
  Wrong guesses: a slow disk, a crash of the restarted member, and the timer that resets a silent link.
- **`members/power_loss_beside_a_full_standby_stops_reads`** raced the standby's report of its full disk, after which the primary refuses the commit. It had no verdict in 2 of 18 runs.
  The link to the standby is now held until the disk is full. With the fix taken out of `Lease::show_without`, it is wrong in 6 of 6 runs, where the old script was in 3 of 6.
- **`group/interrupted_restore_forks_a_member`** raced the restore with its signal. `strace` now sends that at a fixed call, and the script asserts that the restore died of it with
  the entry applied. The commit's last byte alone follows the standbys' death, since a primary that has missed them would refuse it. The script fails if a start does not call `take_back_leaving`.
- **`Node.call` in `rig.py`** connects again, once, on `LOADING this member has stopped being the primary; connect again`. Such a read returned nothing, and the second is what a call a moment
  later would have been. The patched build showed that scripts can meet it in `reaches` and in plain reads. With this change it failed none.
- **`test_a_pair_says_for_whom_it_waits_and_what_to_do`** failed on the patched build. It now sends `ROLE`, which spares its connection, and asserts the answer.

## Found by reading

- **`Group.whole`** also needs all members in one term, and reads the primary's status last. A thawed primary could pass for the current one while its successor was elected but not yet serving.
- **`group/survivors_show_one_version_and_hold_different_commits`** assumed that its holder had a commit that the other two standbys could acknowledge. One of those is now lost before the commit, not after it.

A failed script now also prints its nodes' exit codes.

## Left as they are

- `limits/one_relays_reports_stop_a_groups_commits` failed 7 of 9 runs at a load of over 200 on 32 cores. Each burst of reports costs the primary's loop about 0.5 s of CPU, in ten turns,
  so a loop with a small part of a core misses its heartbeats. The script is marked as needing idle cores.
- One switchover timed out in `test_a_wait_that_began_on_the_primary_is_not_answered_by_a_standby`, with the delays on and a load near 280. Its successor got no votes in a second. That is probably slow syncs, which were not measured then.
