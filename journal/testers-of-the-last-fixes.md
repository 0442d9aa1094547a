# The last fixes of 0.5.0, as their testers found them

Seven testers, models that wrote none of the changes, tried each group of fixes and read its tests, proofs and limits. Their verdicts follow as they wrote them, so many describe bugs that were then mended.

## What came of them

| Change | Outcome |
|---|---|
| 581a285d, a second restore takes back a skip | [Undone](bugs/late_ship_fences_a_restored_primary_with_no_commit.md#an-attempt-that-was-undone) |
| A pace that is counted across links | [Left out](bugs/pace_is_forgotten_at_each_link.md) |
| No call that a spent budget cannot pay for | [Left out](bugs/calls_at_each_start_pass_a_spent_budget.md) |
| Four orders of originals | [Left out](originals-and-notes.md#an-attempt-at-the-four-orders), but for the sync of a note |
| The tally's two false fences, a killed resume, and a fed ship that showed as revoked | Mended |
| A short pace with a long round trip, and a relay's lost signature | Known issues |
| The limits on a lying relay, and on `restore --from` losing its room | True, but choices. They have no test and no row among the known issues. |

## Tests that were changed at the release

- `ships_miss_the_deltas_of_a_late_relay` has its first verdict again, or else the tester's sharper one. It runs on idle cores, where the program before the fix passes it too, so only a unit test guards that fix.
- The history checker lets a member take one new restore id after its clone has run. The full run of the tests found that: since 9ef59728 a member cannot tell its clone from a run that it has forgotten. This is a weaker check, for a changed limit.
- `test_a_pair_says_for_whom_it_waits_and_what_to_do` failed once. By reading, the lease refused its read just before the demotion was counted, so its new connection was closed once more. It now waits for `/primaryz` before it connects again.
- The fuzzer of transactions begins each with `COMMIT DEL`, where it had `DEL`, which may no longer stand beside an `ID`.
- `primarys_damaged_page_stays` failed once, when a former primary closed its connection 2 s after the switchover, as it is meant to. It now waits that time out before its first read, which is what finds the damage.
- The fuzzer `added_ranges` demanded the version that it had just noted, even where its input already had a later one. It now demands the higher of the two.
- The simulated operator forced a takeover on the first of two members that tied, where status named the other (`group` 610001131). It now follows the status.
- The excuse for `version-given-twice` counts the version that was restored or promoted, needs a wrong clock on a machine that has led, and may end two of the 60 quick seeds at most.

## The tester of the first fixes

### The fixes and their tests

Each of the seven new fault scripts for these fixes is WRONG on a7c2afe6 and right on 9176d4cc, in one run each.

- **cfb478af, pipelined transactions: HOLDS, but is not complete.** Seven other shapes (`MGET`, `READ`, `ECHO`, `GETSET`, a value set in the same transaction, small values, one read) passed with 32 MiB of buffers and a stalled disk. The old program failed the one with `MGET`.
  A pipeline of `APPEND` and `GET` of one key still gets `NOSPACE`, with default buffers and on the old program too, since the estimate takes the largest pending commit and appends add up.
- **78f09f68, a slow source: HOLDS.** A follower of 0.4.0 and one with a pace of 3 s returned together to a slow primary. Neither dropped its link or said `in_step` while behind. Below a slow relay a follower caught up in 9 s with no drop, where the old program dropped 14 links and was still behind after 60 s. It still left a hung relay. Slices were only read, not run.
  The change to `slow_disk.py` only chooses which threads hang in the new mode, so other scripts are AS STRICT.
- **954c7b3f, the restore of an emptied member: HOLDS as written.** It refuses without `--peers`, without `--force`, and when only a standby is named. Any address satisfies it, though: with `--force` and only its own address, a client port or a follower in `--peers`, it exits with 0 beside the running group.
  With the follower it even says that this "still hears from a primary". The old program went on in all of these, and the manual asks for the members' addresses. Not to refuse on that word is a CHOICE.
- **954c7b3f, `verify` and `compact`: HOLD.** There was no false alarm for a killed follower, three young killed members, a directory that was initialised again, or a follower that was emptied for another database. The check of `compact` that 5986eb29 adds makes the test STRICTER.
- **5986eb29, shutting out commits with conditions: HOLDS.** 9,000 empty commits failed no `WATCH` or `IFUNWRITTEN`, and pushed out no remembered delete. By reading, they need no right to delete ranges.
- **69c3ca9e, the cut at the input's old end: CAUSED A BUG.** The note is not saved after the cut. A resume that is killed within a second of it makes the next one use up the IDs of commits that were made, and send them again over a client's write. 3 of 3, and 0 of 3 on the old program.
  Otherwise 197 random stories of growing files (ascending, shuffled and conditional records), in 669 runs of the command with lost replies, cuts and kills, left no wrong key.
- **9176d4cc, the reasons for a resumed import's refusals: SOUND by reading, and its test passes.** The second look can only tell how a condition stands now, and errs towards "undecided" and exit code 6. Its two new known issues are CHOICES, as their journal pages say. I did not run their scripts.
- **bc716821, the simulator's excuse: STRICTER, by reading.** It now needs a wrong clock on a machine that has been the primary, counts the version that a jump starts from as known, and bounds the excused runs of a batch.
  The successor is marked before the check, as it must be. The excuse still does not ask whether the clock was wrong while that machine led.

### Older proofs

- **"Nor does a link tell it": SOUND, for a corner, and only against P3 as released.** The two runs leave the same state and messages, since the ticket and the file can exist in both. The last step needs stopped clocks and a primary that restarts with its own set back.
  Where a heartbeat shows the pause, keeping the id is a CHOICE, as rollbacks-and-reboots.md admits. P3 as now worded allows a new id for any rollback that the node cannot rule out. So it belongs in the known issues, where it is (`resumed-unheard`).
- **"A restore id can come again", the follower: SOUND** if a plain restart of the process must keep the id, as P3 as released says. Machine A sees the same in both runs.
- **The same, the member: SOUND only against P3 as released, and narrower than the program.** It needs a reboot to keep a member's id. P3 now allows a new id there, and followers take one. The journal rejects that for members because of its cost, so it is a CHOICE.
  It also needs a group that can store nothing. The program returns to an earlier id while a group of three commits freely, which no proof covers.
- "No version goes back under either id" is sound for both: the follower resumes where it stopped, and the member catches up before it shows anything.

### Limits in limits.md

- **A lying relay: TRUE by reading, and a CHOICE.** I ran no lying relay. An anchor reaches 10 minutes of the primary's uptime, less 0.1%, and both figures are margins. After stopped clocks, the 10 minutes bound how long the follower can say `in_step`.
  Its `lag_ms` lacks the stopped time for as long as the relay withholds a new voucher, which is the other limit, on frozen followers. Believing relays under a primary of 0.4.0 is the price of a rolling upgrade.
- **A member that returns to an earlier restore id "if its group could note no entry": FALSE as a bound.** So is the README's row. It is enough that the member itself never caught up while it had the later id.
- **`restore --from` losing its room: TRUE by reading, and a CHOICE.** The room is allocated just after the erasure, and only as far as the disk then has it. Building beside the old data would close the gap where both fit, as the journal says. It is not listed among the limits that no design removes, rightly, but it has no row in the known issues.

### Later commits

- **09a2883b, a member that a ship had fenced: HOLDS.** Its test is WRONG on 9176d4cc and right with the fix. The test of a ship that becomes a member still passes, and by reading that ship's mark is kept as it joins. That such a member's clients start from 0 once if it is made a follower is a CHOICE.
- **09a2883b, the restore test with a damaged `DIR/member`: STRICTER,** and WRONG on a7c2afe6. With the state directory kept, four forms of the command all refuse. With a new state directory all four go on beside the running group, even with the members in `--peers`.
  So "it cannot know of the group" is FALSE for a damaged directory, which still has that file.
- **e6d3a36e, the import's note at the old end: HOLDS.** the find's script passes, and 138 more random stories with kills, in 470 runs of the command, left no wrong key. Its test is my script, so this is no independent check of it.
- **e6d3a36e, a relay that waits for its list: HOLDS.** Its test is WRONG on a7c2afe6 and right now. Through 520 revocations and 26 removals of slices under load, two relays in a row and a follower were `in_step` at every sample, with at most 300 ms of lag. A new relay joined after 3,000 more.
  A relay with no inodes for one of its two copies stayed in step. One that had filled its disk by following still took the delete after a revocation. With a frozen data or state disk it served reads, said why it waited, and caught up at once afterwards. The old program stalls there too.
  Not run: a relay that first hears of a revocation from a follower below it or from a ticket. Those paths do not begin the wait.

## The tester of the tally and the notes

### The tally in a name (1bffd1a0, af1db4d7)
It does what it claims. Of 56 copies from just before the last commit, written back by rsync (four ways), cp and tar (two ways), on ext4 with and without births, XFS and btrfs,
for a primary and the library, none passed. The old program passed 42.
No sound node was fenced in 90 power losses (five kinds of file system, some with a chown, the library with two state directories in turn), 12 full state disks (running, stopped, and upgraded from 0.4.0),
16 moves, 12 overlays, or 36 deletions of a whole directory, its files or the tally.
It caused two needless fences:
- A witness that alone is deleted soon after a commit is put back, but the node's last write then renames the tally past it. The advised restart is fenced, and the library is refused.
- On FUSE the canary can keep or regain its handle while the tally's file does not, and a cleanly stopped primary is fenced. So "the handle counts only if the canary has kept its own" is not enough.

### The notes (3ab3459b)
Moves, a move back after a trial, a trial beside a visible original, and a copy that is renamed into place all serve. The documents claim more than the notes do:
- A library's original opens without the copy's commits if the copy is a backup from before a `restore --accept-damage`, or from before a move to that path. "The first of each run is enough" assumes that the copy's versions pass the original's.
- A primary's original serves if the copy was restored just before the rename and started after it, or came from `restore --from`. "If they were renamed aside they notice" is false for both.
- A note's mode and its year 2100 are not synced. After a power loss just after a restore, one note had mode 0600 and the present time, so a cleaner would take it and another user could not read it. Seen once.
- The needless fence takes no sandbox. A trial while the primary's volume is unmounted, and then a `chown -R`, does it too. Seen once. The limits name only a sandbox.

### The two proofs
"Every note was erased" is sound, given that a restart must serve with no operator and no follower. It rests on every note being gone. That the copy tries no more places is a choice, as the journal says.
"The copy went on at another path" is sound only for a copy that never starts or commits while the original is away. Its text says "in its place when the copy was restored", which is wider:
a copy that starts after the rename can see the vacancy, and not looking then is a choice. The part about an unmounted volume is sound, though the original serves only if its folders have not changed since.

### A member that a ship fenced (09a2883b)
Sound. CHANGES also works if that member is emptied and started as a plain follower, which the old program refuses.

### Tests
The seven fault scripts of these fixes fail on the old program and pass on the new. The sandbox trial passes on both, as a guard should.
No test was weakened: two only lost their mark as known issues, the emptied member's gained a case, and the flaky disk gained remounts. That disk changes every handle at once, so it cannot show the find's script. The unit tests were not run.

## The tester of the store and transfers

The new program was main at about e6d3a36e. "The parent" is 1bc97eae, just before 0e52b320. No unit test was run on an old program.

- **1bc97eae, the cleaner's noted patches: holds.** The note has the same two places that a read would give, and lasts only until the next checkpoint. A primary with a follower, a primary on a tight drive with torn writes, and a pair had 43 kills, stops and power losses, while the cleaner moved 1.2 million pages. After each, every key matched a model of the 358,000 acknowledged commits, and every `verify` passed. The limit of 200,000 notes was not reached. The script that lost its known-issue mark is otherwise unchanged; I did not run it.
- **e4415369, large commits logged from their own bytes: holds.** Batches mixed small commits, ones near 64 KiB, ones up to 14 MB, conflicts, ADD, ranges and IDs. A primary had 41 kills and power losses, a pair 28, and the library 49. None of 71,000 acknowledged commits was lost, and resent IDs got their first answers. Its script fails on the parent with 192 MB, and passes with 131.
- **f52405d4, leaner packing: holds.** Values of 2 to 16 MiB, edited in six rounds, reached followers of this program, of the one before these fixes and of 0.4.0. The one before these fixes verified the backup.
- **aa64debe, late TLS state: holds.** 900 silent callers took 2 MB. A follower joined behind 1,500 of them. After 3,000 resets, half-closes and bad first bytes no descriptor was left, a silent caller is closed after 10 s, and the node stops at once. The change to the burst's script only waits for roots before the same comparison, so it is as strict.
- **7f55d8c2, entries counted by memory: read, and only partly run.** I found no flaw. 50,000 tiny entries took 15 MB, which agrees with the journal's 297 bytes each. The run reached 57,000, so it never came to the new limit or a refill.
- **0e52b320, a slice's long transfer: holds while the primary is up.** Three overlapping slices, with no pace, 10 s and an hour, loaded from a nearly full primary or relay in 50 to 90 s, in four runs. Two of those had four changes of slices in mid-transfer. Eleven ships matched the primary key by key; the twelfth, with the hour's pace, was rightly behind and was not compared. All passed `verify`.
- **Its stated cost is too low if the primary is down.** A ship whose relay's edits lead past the last signature waits until they lapse, which took 15.6 s once. And a nearly full relay can give up its only signed version, so that ships wait until the primary returns: 5 of 17 runs, and 1 of 14 before the fix. The sentence that a returning follower starts at once while the primary is down needs that exception.

### The changed verdict of ships_miss_the_deltas_of_a_late_relay

- **The change was needed.** With the fix and PAUSE=0.05, the old verdict failed a run in which the ships reached 14 of 15 deltas.
- **It is as strict where the relay takes only deltas, and weaker where it also takes steps.** Any version of a ship between two deltas counts, so a ship that gets a step and misses the delta passes. One run of the parent, with 122 moves of the relay and 18 of the ships, passed it, and would have failed the old one.
- **With its default load it passes on the old programs,** both the parent and the one before these fixes. The parent failed 1 of 10 runs, with pauses from 20 to 70 ms. So only the unit test guards this fix.
- **A sharper check** is whether a ship shows the deltas' own versions. With pauses of 50 to 56 ms the parent's ships showed 5 of 14, 1 of 11, 3 of 10 and 1 of 9. With the fix they showed 14 of 15, 12 of 13, 11 of 11 and 8 of 9. Its pause of 53 ms would depend on the machine, and polling could miss a version, so I leave that as a choice.
- **It did not fail by chance** in 8 runs with the fix. Two shared one core with six busy loops; their relay took no delta at all, so they passed without testing anything. By reading, it must fail if the relay takes three deltas or fewer and the ships move under 20 times.

## The tester of restores

### 581a285d, a second restore takes back a skip
- Both late-ship scripts fail at a7c2afe6 and pass now. The changed one lost only its mark as a known issue, so it is as strict. The new known issue's script fails on both, as it should. The unit tests were read, not run.
- I killed the second restore at 73 of its syncs. Each time the primary then served the empty version as before, was fenced, or served the ship's commits under a new restore id. A further plain restore always finished. No version went back under one restore id.
- A fetch that was cut leaves the primary fenced. A later plain restore finishes with the ship and costs no snapshot, and `--force` works without it.
- For the version that was taken back, `WAITVERSION` and `CHANGES` say `ABANDONED`, `IFUNWRITTEN` conflicts, and `SINCE` gives `UNKNOWN`, also for a resent conflict. A new `SINCE` works.
- These held in one run each: three late ships in a row; a restore from a backup first; a ship and a depot of 0.4.0; a slice that was changed and a token that was revoked in between; the hold on tokens; an archive, which marks the point abandoned and goes on. So did a full disk at the start and at the second restore, though the skip and the fetch still found room there, so a skip that fails was not shown.
- The cost that the journal names is wider than the manual says. A follower that got the empty version by delta file, from an archive, or just before it stopped, is not known to have it. It later fences the working primary until `restore --force`, which loses nothing. The old program refused instead.
- The journal's claim that the wrong commit time shows only on a full disk is not sound. It also shows if the directory is made a follower after a cut fetch.
- That `restore --force` also says, wrongly, that it brings back abandoned commits.

### b1ac22dc, a relay below a pace
- Its script fails at a7c2afe6 and passes now.
- Under load, three paced levels, a pace with a rate, and a depot of 0.4.0 with no pace above a paced relay each gave three backups. The data was right for each version, and every pace came back.
- With the depot's budget spent the relay refused, within 9 s. Without the primary it gave the last signed version at once.
- The manual's "it refuses" is not sound. Below a paced depot of 0.4.0 it often writes an older version and exits with 0, as the old program can. The journal has it right.

### 916047c7, numbers set aside
- Both new guards pass. I recomputed the figures for ranges, hops and both proofs, and they are right. I did not rebuild the four designs.
- The first proof is sound, for random designs too, since it picks one possible run for each minute. It rules out certainty, not small odds, and assumes that no operator or third party hands out numbers. It is a limit.
- The second proof is sound as stated. Its 2.6 days depend on keeping order between unheard promotions a minute apart: an hour allows 158 days, and a day ten years. Consecutive versions are no promise, since P1 allows skips. And it bounds the margin from above, while today's margin is far smaller. So it shows a trade, and today's behaviour is a choice. Nor does it cover a replaced primary that restarts and skips.
- The second proof's case happens on the real programs, and the known issue does not list it. A promoted primary that is replaced and runs on, with right clocks and no restart, reaches its successor's numbers after one commit for each microsecond of its term.

## The tester of vouchers and token lists

### Token list (2f4dbb0d)
- Both of its scripts fail on a7c2afe6 and pass now.
- 58 checks after random `slice set`, `slice remove`, promotions, switchovers and failovers, with a relay and a member of 0.4.0, never showed a dead token as `valid`.
- The fix caused one wrong answer. If a slice's name is used again, the new ship is below a relay of 0.4.0, and a depot is promoted, that ship can show as `revoked`, and its token as `slice_removed`. It is fed all the same. 559bf753 mends that: its script passed twice, as did 36 more random checks and both earlier scripts.
- A retired ship's row can lack `revoked` if its last report, or the list, passed through 0.4.0 and the slice's name was used again or a follower was promoted.

### Checks of `in_step` (5bd4ec83)
- Both of its scripts fail on a7c2afe6 and pass now.
- None of 28 freezes gave a wrong `in_step`. They were under rates, a budget and short paces, below relays and primaries of both releases, with either link cut or none.
- Polling ten times a second added about 700 bytes a second to a link, 250 under a rate of 1 kB or below a relay of 0.4.0, and nothing with a pace of 30 s. No request hung. On sound links the longest took 2.1 s, and just after a freeze 5 s, on a very busy machine.
- Polls can tip a follower that is near its rate. At 2 kB a second and five commits a second, it was 1.2 s behind with polls and not at all without.
- The fix caused one mild wrong answer. With a pace under 2 s and a round trip over 2 s, a follower always says `catching_up`, though its lag is within what the manual calls `in_step`.
- `polls_below_a_relay_spend_its_budget.py` has the same code and bound, so it is as strict. Its text gave up "costs nothing" for "less than double", which is a choice, and the manual states the cost.

### Restore ids of members (9ef59728, d3f59233)
- Both scripts fail on a7c2afe6 and pass now.
- No member took a needless id in 613 random steps: kills, stops, pauses, switchovers and takeovers in groups of two, three and five, with and without etcd, with cut and slow links and emptied members. Eleven of the 18 runs began on 0.4.0 and upgraded members as they restarted.
- The simulator's new excuse is a changed promise, and less strict in runs with clones. Its reason is sound: an original whose clone held its seat cannot tell that from a forgotten restart. It is wider than the product's rule. It begins once a clone's log has moved, seated or not, lasts for the rest of the run, and covers any member that shows an excused id, emptied or not. Runs without a clone, clones that were refused, followers, and the check that no version goes back are as strict as before.
- "Other limits" in the guarantees still says that a member takes such an id "only if a full disk keeps it from catching up". It should name the clone, which only the changelog and the internals do.

### The numbered proof
- Steps 1 to 4 are sound: a design that always reports this rollback must also take a new id for some mere pause.
- Steps 5 and 6 have a gap. In step 1 the primary makes the file, so it could note that, and charge an id only to a ship that calls below the version of a file that was made for it. That is not "each new link". The gap closes if the file is made by another follower that is never heard from again, which `delta make` allows. Step 1 should say so.
- With that it proves that no design catches every case and keeps ids useful. Catching none of the long pauses is a choice, as its last paragraph says.

### "Old disks"
- The README says that a volume which ran on another machine has its old id "until it has a link". That is too kind. If it never reported from the other machine, the primary has no note, and the old id stays for good. The known issue's own script, with the link mended at its end, was `in_step` under the old id 10 s later. "Old disks" needs the same clause.
- The sentence on members agrees with the code. The proof covers only a group that can store nothing. That a primary with room notes nothing for a pair's full standby, or while another seat lags, is a choice, and is rightly listed as a known issue.
- FUSE now counts as having no lasting file handles, and the page could name it beside old overlays. The other cases were only read, and I saw nothing wrong in them.

### The four later fixes
- 497cbcc9: both scripts fail on e6d3a36e and pass now. The FUSE script passes on a7c2afe6, since that bug came with these fixes. The library's half of the other was not run. True copies on FUSE were still fenced, 4 of 4.
- 16bdfffe came with no test. A new script, in which a follower tells the relay and the relay tells its source, feeds the thief on e6d3a36e and does not now. 150 revocations with dropped links did not slow a chain of three followers.
- 3135a000: its script fails on a7c2afe6 and on e6d3a36e. With every member stopped, `--peers` restores such a member. A second restore, and one after `group dissolve`, need no `--peers`.
- cf4e245e: its script fails on a7c2afe6. A pipeline of 12,000 appends, `GETSET`s and reads was answered rightly in 0.6 s.

### Changed rigs and tests (read only)
- `thin_link.py` waits on an event and no longer polls. It holds the same bytes back, and is as strict.
- `a_late_relay_is_killed_in_a_burst.py` is unchanged. The script that it runs now waits up to 30 s for every node to show a root before it compares them. Kills and differing roots still fail it, so it is as strict.

## The tester of the late fixes

### Count a follower's pace on from its last link (8672cbd3)
- **It causes one fault, of status.** After a primary's restart, a switchover, a promotion or a restore, a paced ship says `catching_up` until its turn, though it is within its pace. It forgets its dates at each new run of the primary, and only the newest version gives it one again. With a clock that is a day fast, its lag reads a day meanwhile. Seen 7 times of 7, and in none of 5 without the change.
- **"A turn that was cut short leaves the version old, and goes on at once" is not true.** A turn has a step for each 10 s. At a pace of 70 s, a turn that was cut after four steps waited 25 s on the new link, where the old program went on at once. The lag stayed within the pace and 2 s.
- The cost is understated: on short contacts, a ship can be behind by its pace plus the gap between two contacts. It was 30 s at a pace of 20 s with gaps of 10 s, against 23 s before.
- No hang was found. Ten ships at a pace of 20 s ran for 100 s, nine of them with 7 or 20 links. Their clocks or the primary's were right, a day off, 12 s slow or stopped. None was later than that bound, and none understated its lag. "A wrong clock at one end can only bring the turn sooner" is sound.
- At a pace of 10 minutes, these did not wait: a damaged page, an abandoned history, a widened or narrowed slice, a ship put back to an old copy, a follower that loads below a paced relay, and a stopping primary's last version. A shorter pace by SIGHUP took effect.
- Its script fails on the old program and passes on the new. It lost only its mark as a known issue, so it is as strict. The unit test was not run.

### Let forget follower wait until the standbys in reach have the list (75974b39)
- No fault was found. The longest call took 5.1 s. It was tried on a single primary, a pair and a group of three, with a standby that was paused, dead, cut off one way, slow or of 0.4.0, and with a primary that was stopped meanwhile.
- Of 12 races with a switchover, the 3 that got OK stayed forgotten, 7 got TIMEOUT, and 2 another error. It also stayed forgotten through 6 switchovers to a standby of 0.4.0, and 4 takeovers after a kill.
- A call that a switchover overtakes waits the whole 5 s, and then says "if that one takes over first", though it has.
- "A tick and a round trip" holds for one call. A second one at once took 1.5 s at a round trip of 0.3 s, and 3.8 s at 1.2 s. The third in a row on a full link of 100 kB/s got TIMEOUT.
- A standby that falls silent during the wait counts as out of reach after 0.75 s, and the answer is OK. That is within the known issue.
- Its script fails on the old program and passes on the new, and is as strict as before.

### Refuse DEL beside an ID, and report a failed sync of standard output (957cb12b)
- No fault was found. In 578 transactions, pipelined or not, each with an ID got the same answer twice, and each with an ID and DEL or UNLINK was refused and changed nothing. None without an ID was newly refused. The refusal is a choice, and the changelog lists it.
- `backup` and `export` exit with 1 if a regular file's sync fails with EROFS, EINVAL or EIO. Pipes and /dev/null still give 0, as do a socket and a terminal for `export`.
- Standard output on a file system that has no sync at all (EINVAL) now fails too, as a named file does.
- Both scripts fail on the old program and pass on the new.

## The tester of the attempt at four orders of originals

### Bugs that it causes
- A backup with every commit is restored beside a lost or renamed directory, under the same state directory, and is renamed into its place. The primary is fenced until a plain `restore`, since the old witness heeds the copy's note. The old program serves. If the backup lacks a commit that the witness saw, both fence.
- With the old volume dead, `restore --from` hangs and prints nothing, though the manual says that it names the list. The line is below the tool's log level. A copy with `path` removed, as the manual advises, hangs too. So does the first start of a copy that was restored before the volume died.
- Two primaries are made from one backup, each in a staging folder that is then renamed, and are started afterwards. The first is fenced.
- Two library databases from one template, each with its own state directory, are renamed in turn to one path. The first is then refused. That looks just like the case that the change is for, but no limit names it.
- Each copy of a library template at a new path leaves a note in every folder above it and in /var/tmp, dated 2100. Fifty runs left 150 files, and none before.

### The limits
- The lines on a trial during a move or an unmount agree with the code, by reading. They are choices, and leave out the first and third cases above.
- The line on two sandboxes of a library is false as worded. A `chown` of just the database's and the state directory, in a shared parent, is enough for a refusal: the note itself changes the parent.

### What held
Repeated trials with commits beside a running or stopped primary, also by another user; moves there and back; restores in place, and after a disk was lost with its state directory; a full, read-only or cleaned /var/tmp; an upgrade from 0.4.0; a library's moves, and 150 kills with a `chown -R` after each.

### Tests
The four scripts of the fixes fail on the old program and pass on the new. The two against false alarms pass on both. The two changed scripts only lost their mark of a known issue, so they are as strict.
Of the 92 scripts that the author had not run, 88 pass, and four are marked known issues. The tests of install and surroundings (36) and of golden files (84, and 17 unit tests) pass.
