# Breaking the last fixes

About twenty small changes landed in the hour before 0.6.0 was frozen (aefd60bb..9c2fc9e1). Someone who wrote none of them read the product's diffs, and tried the riskiest
on real servers and in the simulator. Data was on tmpfs, and the machine's load was 50 to 140. No commit was lost, and no read was wrong.

## Found

| Finding | Cause | Now |
|---|---|---|
| An automatic takeover took 10.0 s, where 0.5.0 takes 0.8. Four syncs had taken 1.5 s each, and the group had then been idle for 10 s on sound disks. | A standby's wait follows its last three writes, and an idle one makes none. | Fixed: those count for 5 s. It takes 0.8 s. `Takeover.IsNotPutOffBySlowSyncsBeforeAnIdleTime` |
| After `forget follower 0000000000000000`, `group remove` said "Removed" and removed nobody. | Forgotten ids share a list with removed members, and a removal begins by looking up 0 there. | Fixed: that id is refused. `fleet_list_test.cpp` |
| In a full pair, a put waits about 30 s behind scattered deletes, and one got its `NOSPACE` after 17 s. | Only a single primary lets overdue puts pass a delete. The known issue had been closed for both. | It is a known issue again. |
| An archive never goes on if one chain leaves no room for a base: 3 MB of data on 12 MB, 4 runs of 4. | The newest point always stays, with all that it needs. | By design, and now among [the limits](../docs/internals/limits.md). |

The pair's case is `full-disks/puts_wait_behind_scattered_deletes` with two members. It has two outcomes. Either most deletes are refused and all is answered within 4 s,
or each is taken in its turn. The second came in 5 runs of 10, and in 2 of 9 with 0.5.0, whose last `NOSPACE` took 32 s. It got no script, since a script must go wrong dependably.

What is left of the first finding, in single runs of three members with etcd:

| Seconds from the primary's kill to a commit | Just after commits | After 10 idle seconds | 0.5.0, just after commits |
|---|---:|---:|---:|
| Every sync takes 300 ms | 9.5 | 7.3 | 7.2 |
| Every sync takes 1 s | 31.2 | 21.9 | 21.9 |
| Syncs took 1.5 s, and no longer do | 10.0 | 0.8 | Not run; 0.8 when idle |

So a primary that is lost within 5 s of a slow spell on every standby is still replaced late.

## Tried, and it held

| Change | Trial | Result |
|---|---|---|
| Cached pages move | A build that moves up to two pages at every lookup and all at every checkpoint, and overwrites the frame that each leaves. A primary and a follower with 48 MB of cache grew under readers, once to 250 MB and once to 550. | 890,000 moves in the shorter run; 1.4 million values right in both, and `verify` passed. |
| | That build under the history checker, with three members, a slice and 13 kinds of fault, for 80 s; and 150 `store` and 20 `starts` seeds | Passed: 192,000 commits and 2.3 million values |
| Forgetting through the log | A rolling upgrade of three with etcd, with 0.5.0 leading and standing by. 1,500 forgettings while a member was away, then its return, a new member of 0.5.0, a removal, a kill, and a restart of all. | Held. A member of 0.5.0 that leads at once afterwards lists that follower again, since it does not read the entry. |
| | A pair with its standby down, which then returned, was passed over, was emptied, or restarted with the primary | `READONLY` at once, and `OK` after a takeover. Whole again within a second each time. |
| Refusals on a full disk | 150 clients with pipelines of puts and deletes, half with IDs, for 40 s, and then a kill. A single primary, and a pair. | Each connection's versions rose, no acknowledged put was missing, and none with `NOSPACE` was there. The single primary's slowest lone put took 5.7 s. |
| A full archive | Disks of 12 to 48 MB that were filled and freed at random, with kills. About 580 times the archiver was paused, and its archive verified and restored. | The newest point never went back, and always restored. The six runs on 32 MB or more went on within a second of getting room. |
| Rotation during a snapshot | 16 followers, whole and sliced, below the primary and a relay, with and without a rotation and two dropped links | All in step within 6 s. None took over 1.05 times the least bytes, so bodies still resume. |
| All | Seeds: 400 `cluster` before the two fixes; after them 310 `group`, 60 `returns`, 40 `ships` and 40 `slices` | None failed. |

## Only read

- The pace of a catch-up's reads, no surroundings for a client's key, and no hints for pinned pages. They change when the disk is asked, and no answer.
  No lock of the listed pages is held while a paced read waits. Their gains and costs need a real, slow disk, and tmpfs never paces.
- The scrub without its lock, the third signing queue, the counts of a budget, and the forecast.
- The blind delta from 4 s ran only in the simulator's seeds and in the fleet's tests.
- The way back to 0.5.0 goes through a backup, which has no group's config. It was not run again.

Not tried: moving pages under ThreadSanitizer, or the pause that moving gigabytes gives the readers of one shard. The changes to the benchmark were not read.

## Second reading

| Test | Verdict |
|---|---|
| `Convoy.ABodyThatTakesMinutesToEncodeIsSharedAndNoShipStartsOver` (292b8ff9) | **Was weaker.** It had lost the check that its name promises. That is back. |
| The other tests of [who encodes](who-encodes.md#tests-that-were-replaced) since 5d8df4a0, and the rescaled rows of `plan_test` | As strict. The rows follow changed rules, and the limits of 1.25 and of 4 s are now checked from both sides. |
| `Cold.TheOnlyFollowerGetsBlindStepsAfterASlowRestart`, `WaitingSteps.AreFewForAFollower…` | As strict on steps, but no longer with the default. With 4 s both fail for the intended reason: a blind delta comes. The steps behind a body have their own test. |
| `WarmFollower.PatchesAParentThatItHasLetGo` | The same assertions. It leaves out a step that meets the disk, for which they never held. |
| Four tests in `small_disk_test.cpp` | As strict. The one that must keep its version is stricter, since it now could erase it. |
| The check of the inbox in `stored_leaves_test.cpp` | Rightly gone with its mechanism. `KillsCostLittleThoughTheInboxStopsGrowing` bounds the inbox and the repeated bytes. |
| `Seeds.Returns`, `SmallDisk.OneThatAnEstimate…`, both `benchmark_passes_*`, `test_install` | Stricter |
| `Disk.power_loss`, the planted bugs, the fuzzers' seven parts, and the two checks that [wait for a start](bugs/two_checks_ask_a_node_that_has_just_started.md) | As strict |
| Both `*_that_outlasts_its_old_pages` | **Weaker,** as their author says: they no longer run starved. Only a change to the product would mend that. |
| `tests/one-thread.txt` | As strict for races. Under `strace`, the 93 tests that it names in the store, replica, transfer and workload programs start no thread. |
| `make test` runs `tests/sim` and `tests/fleet` only under AddressSanitizer | **A little weaker.** None of them skips there, but that build has no page pool. `make test-unit` still runs them optimised. |
| `forgotten_follower_returns_with_an_absent_standby` | Unchanged, but it now passes because `forget` fails. Its sibling at a switchover covers the rest, and in two trials a kill just after `OK` left the follower forgotten. |
| The shortened `docs/guarantees.md` (f4591c42) | It had dropped P8's conditions on a pair's takeover and on how long a member counts as lost. Both were back when this was read. |
