# Open findings in 0.6.0

## Work that has not landed

A merge kept these commits in the history without their content. Take a range up with `git cherry-pick RANGE`. Nobody but its author has tried either, and neither has had a whole `make test`.

| Work | Range | Its entry, in that range | What bars it |
|---|---|---|---|
| A blind follower tries ordinary steps more rarely after a costly trial | `021d2363..c7d29beb` | `a-tight-link.md` | It [may keep `freight` blind](other-returns-with-a-faster-primary.md#rarer-trials-of-ordinary-steps-stay-out) at 200 GB, where it has not run. |
| A client's thread skips a busy member's lock | `a175f3fb`, which landed and was reverted | `a-groups-commit-rate.md` | It gained nothing on 32 idle cores. |
| A long transfer ends its versions while their edits still fit | `4d4b64eb..ef05707f` | `outlasting-old-pages.md` | It may hurt followers with slow disks, and has run only in simulated time. |

## Found in what has landed, and not fixed

| Finding | Evidence |
|---|---|
| A crash just after a step with a large value replays up to 20 s of lists, and a staged body waits for a start's listed pages and their checkpoint. | [Reckoned](following-at-size.md#what-is-left) |
| The pace of a catch-up learns from a jam, so about five reads wait 100 ms after a restart. On a busy disk the scrub's bursts may raise the reads' p99 too. A follower that crashes again and again before a checkpoint ends has an ever longer start. | [At 25 GB](reads-after-a-restart.md) |
| `verify`, `promote` and `restore` build a crashed follower's lists with whole leaves and no checkpoint between. That reckons to about 1 GB of memory for 20 s of log at 200 GB. | By reading `ListedStart::build_at_once` |
| At 200 GB, a power loss takes 12 s against 10, and following 0.66 cores against 0.6. No run there has seen a cycle of the cleaner. | [One run](0.6.0-at-200-gb.md) |
| Seeding a depot scales to 8.8 to 9.5 minutes at 200 GB, against 8, for want of the follower's cores. A member's copy scales to 36, since its stages do not overlap. | [Stored leaves](stored-leaves.md) |
| At 20 GB, `dispatch` does not get in step, for pauses in its blind steps that are not traced. `counters` takes 1.7 times its link's time at 10 GB. Both outgrow a follower's 128 MiB, and the index of small records grows with the cache. The set-up at 200 GB takes 23 minutes, against 20. | [With a faster primary](other-returns-with-a-faster-primary.md) |
| The slowest ships miss their targets, in the crowd at 30 GB and among 1,000 followers. The crowd's last two runs were slower than the one before, probably for their machines, and three ships threw bytes away at a takeover. A relay that reads its disk makes a lone ship's delta of a few hours in about 1.7 times the link's time. | [The planner's targets](the-planners-targets.md) |
| After a sender has paused, BBR can hold a lossy link to a few packets for 2 to 4 s. `BbrWatch` takes that link for full. | [Traced](the-fixed-seconds.md#not-solved) |
| A returning ship that the primary feeds, or that reaches a relay first, has no relay to fall back on. A long search keeps up to 90 dials, where twelve were meant. | [A fix that failed](full-fleet.md#why-the-last-were-last) |
| An unpaced slice of over eight ranges can wait 5 s for its signature, beside thousands of others. | [By the trace](bugs/many_slices_use_up_a_small_ones_time.md) |
| For a follower that reads its disk, 7 s away take 1.7 times the bytes of 13 s. Blind deltas from 4 s behind were reverted, **after the last run at 200 GB.** A slow follower does not get a second delta in place of the blind steps that wait for it. | [A short absence](bodies-for-a-crowd.md#a-short-absence), [the revert](bugs/slow_follower_grinds_through_old_steps.md) |
| On ext4 with no journal, two syncs may miss a state directory that was copied by hard links just before a power loss, and put back with old data. | [By reading](breaking-syncs-restores-and-mending.md#tried-and-nothing-found); 8 tries were all fenced |
| Equal puts still add a whole copy to the disk. In one run a paced ship took a reload nearly whole. | [Equal puts](equal-puts.md) |
| Beside a batch job on a saturated disk, commits miss their p99. Both rates beside Valkey are missed, and the load of `freight` still falls. | [Every row](batch-jobs.md) |
| A slow primary keeps the lead while no standby gets half a core. | [On a crowded host](a-slow-primary.md#timed-by-someone-else) |
| Packing takes over 1.3 times as long on 11 of 28 outside sets of records, and up to 2.2 times. So does `uniform`. | [Columns by name](columns-by-name.md#a-second-round) |
| A ship on a satellite's link can still take that for a slow source, and loses 5 to 10 s by each move. | [One of six](breaking-the-choice-of-sources.md#by-satellite) |
| With 30 ships on a busy relay, a ship at sea waits about a second longer for its first byte than in 0.5.0. | [Only on a loaded machine](breaking-the-choice-of-sources.md#the-ships-at-sea) |
| On 32 idle cores, a group of three takes about 14% fewer commits from 256 clients than in 0.5.0. The cause is not known. | [Three runs each](figures-of-0.6.0.md#the-groups-loss) |
| Since [admission](admission.md), wide commits load 6 to 18% more slowly than in 0.5.0, and take up to 124 MiB more. Beside 200 such connections a light client waits twice as long. | [Three runs each](batch-jobs.md#wide-commits) |
| Since admission, a closed connection's waiting write can land after a later one from a new connection. No promise breaks, but 0.5.0 kept that order in the same test. | The same entry |
| With the [cheaper checkpoints](cheap-checkpoints.md), `churn` reads its disk almost twice as often during a catch-up. | That entry |
| A starved follower took no blind step for 35 s. Its script now runs on idle cores, which hides that. | [Once in four runs](checks-in-15-minutes.md#failures) |
| On a disk of 120 MB a paced follower stayed in `no_space` with 66 MB used. 0.5.0 does the same. | One seed of two, not traced |
| A primary that is restored after losing its state directory too forgets earlier promotions, until a second `restore --force`. | The manual says so |
| After a rotation or a takeover in mid-transfer, an urgent slice's delta can lack a size, and then waits behind the large one: 64 s, against 60. | [One run of 13](0.6.0-keys-and-forwarding-checked.md#the-urgent-slice-under-faults) |
| The archiver of 0.5.0 adds plain files to an encrypted archive. | [Tried](second-reading-of-files-and-restores.md) |
| From a starved primary whose disk can spare almost nothing, a follower had no version after 150 s. Its two scripts now run on idle cores, which hides that. | [Once in seven runs](checks-in-15-minutes.md#tests-that-changed-with-it), on a busy machine |
| A ship at a relay that is far behind stays there while the primary is full: five minutes were seen, and the rule allows ten. | [Simulated](breaking-shared-bodies.md#a-wrong-guess) |
| An idle primary keeps steps in `spool/` until commits resume, so one seed of `ships` fails with 11 kB there. | [The seeds](promises-of-0.6.0.md#the-simulator) |
| In storms of faults on a busy machine, a pair or a group went 29, 31 and 55 s without a commit. The faults may explain it. | [Not traced](promises-of-0.6.0.md#pauses-in-a-storm): the logs were not kept |
| On a link with almost no queue that speeds up from 32 kbit/s, the short queue costs 7 to 12 s once. | [In the model](breaking-shared-bodies.md#tried-and-it-held) |

## Still to be checked by someone else

- The inbox's ring, lone snapshots and the gathering of large deltas were [tried by someone else](breaking-shared-bodies.md#not-tried) only in the simulator.
