# The promises of 0.5.0, and the result of each

A model listed 256 promises from the requirements and the manual of 0.4.0. Three testers, models that wrote none of the fixes, checked them on the real programs of **a7c2afe6**, and a reader merged their lists.
The list and its results are model-labelled. A promise is read as the manual of 0.5.0 states it.

**That is not the final code.** The fixes that followed had their own tests and testers. [Later runs](#later-runs) changed the results of twelve promises.

| Result | Promises |
|---|---:|
| [Broken and open](#broken-and-open) | 25 |
| [Broken and since fixed](#broken-and-since-fixed) | 17 |
| [Checked by no tester](#checked-by-no-tester) | 26 |
| [Held in part](#held-in-part) | 63 |
| [Held](#held) | 125 |

## Method

| Tester | What it ran |
|---|---|
| Of the record | 36 recorded runs of a single primary, a pair, three and five members, with 8,330 faults, 4.2 million acknowledged commits and 1.3 million reads compared with a model. Six were upgrades from 0.4.0. Its checker caught all 30 planted errors. Four more runs are left out, for errors of the recorder. |
| Of clients | Random pipelines against a model of Redis, stock clients under 208 faults, 150 imports, the library under 120 kills, and single checks. It cut no power. |
| Of tools | Random operators' procedures against a model, with commands killed or failed, and upgrades from every release. 14 runs ended clean. Six stopped at what it took for the limit on rival jumps, without isolating that, and one at an archiver's pause of over 40 s, which is untraced. For some promises it only ran the project's own tests. |

The machine was overloaded, and the recorded runs had mostly 3,000 commits a second on some MB of data. So nothing here shows a promise at scale. [The large runs](large-runs-of-0.5.0.md) go further.

The list also had 45 stated limits, which are no promises and were not checked, and 21 contradictions, which have [their own page](contradictions-of-0.4.0.md).

## Later runs

A fourth tester ran the recorder on all five shapes, and on four upgrades under load from 0.4.0: 811 faults, a million acknowledged commits and 274,000 reads. No promise that it checks was broken by that program.
Two members took a new restore id after their clones had run, which the guarantees now allow. Nodes that were still on 0.4.0 passed `IFUNWRITTEN` over a delete 59 times, which is that release's bug.

Three more testers then took **bc8cb862**. The one of the core made 26 recorded runs, with 6,140 faults, 3.8 million acknowledged commits and a million reads, and its checker caught all 23 planted errors. It found the breach of R9.
The one of clients found those of T8 and D15, and the one of tools that of O8. The tester of the fixes about room found those of D8 and F9, and the developer who traced chance failures that of D16.
The same recorder then ran on c0b204fd, for a single primary, a pair and three: 774 faults, 664,000 acknowledged commits, 165,000 reads, and no breach. P8, G5 and G9 had held in every recorded run, and broke when one script was repeated 160 times and its fix was tested.

## Broken and open

A promise is here if a [known issue](../README.md#known-issues) breaks it, even where it held in every tester's run. The testers found those of F7, F8 and M5. The rest were known, or came from checks of the fixes.

| Id | Promise | Known issue |
|---|---|---|
| B3 | A follower goes back only in a reported restore | `resumed-unheard` |
| P1 | An acknowledged commit lasts and is seen, and no two share a version | `version-given-twice`, `originals-back`, `copied-in-place` |
| P3 | Under one restore id versions never decrease, and an id never comes again | `resumed-unheard`, `id-comes-again` |
| P6 | On an old disk a follower loads, and a single primary is fenced | `originals-back`, `copied-in-place` |
| R3 | `WAITVERSION` returns only on a history with that version | `version-given-twice`, unless it is given the epoch |
| F4 | A transfer goes on from its last byte | `value-starts-over` |
| F6 | Followers leave dead relays, and all converge once faults end | `lost-page`, and the rows on a long transfer and on a cold follower at 200 GB; `relay-unsigned` |
| F7 | A follower keeps to its source, pace, rate and proxy | `pace-forgotten` |
| F8 | A follower keeps within its monthly budget | `calls-past-budget`, `small-burst-uncounted` |
| F11 | Files that are copied back are noticed, and a `chown` raises no alarm | `originals-back`, `copied-in-place` |
| F14 | A follower that is rolled back with its witness catches up first, or reports it | `resumed-unheard` |
| O5 | The `restore` of a moved primary first fetches later commits | `late-ship` |
| O9 | A jump passes every version that was shown | `version-given-twice` |
| O11 | An old primary is fenced, and its lost commits are `ABANDONED` | `version-given-twice` |
| M1 | A follower that says `in_step` does not understate its lag | `frozen-in-step` |
| M5 | The primary lists every follower until it is forgotten | `forgotten-returns` |
| L5 | It recovers from a crash, and refuses an older copy | `originals-back` |
| X11 | Beside its cache a follower needs about 128 MiB, and a primary 512 | `relay-memory`, and the row on bursts |
| X12 | The largest commit takes a stated amount beyond the buffers | `large-commit-memory` |
| T8 | A pipeline runs in order, and is paused but never refused | `pipeline-of-a-grown-value` |
| D15 | Data that does not compress takes at most 2.5 times its size | `overwrites-swell` |
| D16 | Overwrites do not fill a disk with a tenth and 16 MB to spare | `slow-pipeline` |
| D8 | A full primary answers within 5 s, answers resends, and takes deletes | `slow-refusals` |
| F9 | SIGHUP rereads the pace, rate and budget, and a longer pace costs no more | `pace-after-a-gap` |
| T10 | A transaction is one version or one commit | `half-transaction` |

## Broken and since fixed

The three testers found these, but for V10, which held in their runs, and C6, which the reader showed. The last five were found later.

| Id | Promise | Bug |
|---|---|---|
| R6 | `CHANGES` brings a copy up to date on any node, at the cost of what changed | [member_fenced_by_a_ship_refuses_changes](bugs/member_fenced_by_a_ship_refuses_changes.md) |
| C6 | A commit with an ID never applies twice, and a repeat gets the first answer | [resent_transaction_counts_no_deletes](bugs/resent_transaction_counts_no_deletes.md), [resumed_import_calls_undecided_records_written](bugs/resumed_import_calls_undecided_records_written.md) |
| S18 | A revoked token gets nothing more, from any source | [relay_that_cannot_save_a_revocation_feeds_the_thief](bugs/relay_that_cannot_save_a_revocation_feeds_the_thief.md) |
| V4 | `OUTSIDE` answers just what reaches beyond a slice | [member_fenced_by_a_ship_refuses_changes](bugs/member_fenced_by_a_ship_refuses_changes.md) |
| V10 | A slice's backup, from the primary or a relay, seeds a ship | [relay_below_a_pace_makes_no_delta_for_a_slice](bugs/relay_below_a_pace_makes_no_delta_for_a_slice.md) |
| O2 | `verify` checks a stopped node or a backup | [verify_calls_an_emptied_node_sound](bugs/verify_calls_an_emptied_node_sound.md) |
| O7 | `promote` and `restore` refuse while a primary answers or commits may be lost | [restore_of_an_emptied_member_goes_on_beside_the_rest](bugs/restore_of_an_emptied_member_goes_on_beside_the_rest.md) |
| O17 | `compact` refuses damaged or old data | [verify_calls_an_emptied_node_sound](bugs/verify_calls_an_emptied_node_sound.md) |
| I6 | In an import a key's last record wins, and a bad line stops it there | [late_conditional_commit_undoes_the_next_import](bugs/late_conditional_commit_undoes_the_next_import.md) |
| I9 | A record's condition is checked with its write, and skips are named | [resumed_import_calls_undecided_records_written](bugs/resumed_import_calls_undecided_records_written.md) |
| I11 | `import --resume` sends only the rest | [resume_of_a_grown_file_repeats_a_commit](bugs/resume_of_a_grown_file_repeats_a_commit.md) |
| I12 | The next import shuts out a failed one's commits | [late_conditional_commit_undoes_the_next_import](bugs/late_conditional_commit_undoes_the_next_import.md) |
| P8 | A group loses nothing with a minority lost, rolled back or cloned | [takeover_after_a_glimpse_of_the_successor](bugs/takeover_after_a_glimpse_of_the_successor.md), [takeover_forgets_a_successors_witness](bugs/takeover_forgets_a_successors_witness.md) |
| G5 | `takeover` loses nothing, or refuses | [takeover_after_a_glimpse_of_the_successor](bugs/takeover_after_a_glimpse_of_the_successor.md), [takeover_forgets_a_successors_witness](bugs/takeover_forgets_a_successors_witness.md) |
| G9 | A returning member catches up as a standby | [refused_takeover_stops_the_pair](bugs/refused_takeover_stops_the_pair.md) |
| R9 | A read sees its connection's commits, and waits for no other | [timed_out_commit_lands_after_a_read](bugs/timed_out_commit_lands_after_a_read.md) |
| O8 | A refused or interrupted restore or promotion does no harm | [interrupted_restore_forgets_earlier_promotions](bugs/interrupted_restore_forgets_earlier_promotions.md) |

## Checked by no tester

The reader chose these tests mostly by their names, and ran none. Each may cover only a part of its promise. Scripts such as `pair/name` are in `tests/faults`, and other paths in `tests`.

| Id | Promise | The project's test |
|---|---|---|
| B6 | Hundreds of late followers are not corrupted, and do not swell the primary's file | `Space.FollowersThatAreAwayOrGoneCostThePrimaryNothing`, `Transfers.OneThatStallsWhileItsPagesAreReusedEndsExact`; not at the full size |
| B8 | A huge delta blocks no reads, does not double the disk, and a crash leaves no trace | `Space.AFollowersPeakIsItsBasePlusTheChangedPages`, `Space.ACrashInMidApplyLeavesTheOldVersionAndLeaksNothing`; not at 40 GB |
| S21 | A failure of OpenSSL never passes for a bad signature | `surroundings/passing_openssl_failure_lasts`, `surroundings/openssl_policy_aborts_or_misleads` |
| G19 | An etcd that takes no writes counts as down, and a slow one only slows a takeover | `surroundings/full_etcd_passes_for_healthy`, `surroundings/slow_etcd_blocks_the_takeover` |
| G28 | Of two primaries that meet, each keeps its commits | `Takeover.OnBothStopsBothOnceTheyMeetAndLeavesEachItsCommits`, `pair/follower_keeps_what_the_members_lost` |
| F2 | A follower fetches only what differs, and the primary keeps nothing for it | `Transfers.AFollowerAwayPastEveryRetentionSaysHowStaleItIsAndReturnsByDelta`, `Space.FollowersThatAreAwayOrGoneCostThePrimaryNothing` |
| F5 | A body that does not rebuild is asked for again, elsewhere if possible | `Chain.OneBadBodyCostsADeltaAndTwoCostASnapshot`; I found none for the change of source |
| F10 | A dead name server or a slow proxy keeps no nodes apart | `surroundings/dead_first_name_server_keeps_a_follower_offline`, `surroundings/slow_proxy_keeps_nodes_apart` |
| F12 | A witness follows a move, and survives a torn write and a bad sector | `golden/test_later_formats.py::test_a_moved_follower_finds_its_witness_by_its_former_path`, `Witness.LosesNothingThatItOwesUnderMixedFaults` |
| F20 | The standard return takes 4.0 s and 18.2 MB | No test. `tidemark bench catch-up` [measured it again](costs-of-0.5.0.md), before the last fixes. |
| F21 | The times of returns at 12 and 200 GB, and of 300 ships | None. They are figures of 0.4.0, and were not measured again at that size. |
| D2 | The scrub finds damage unasked, and goes on after a restart | `Scrub.FindsDamageThatTheSystemsCacheHides`, `Scrub.ReachesTheLastKeyAlthoughTheNodeRestartsAllTheTime` |
| D4 | A page that no follower has is rebuilt or named, and other keys go on | `damage/lost_page_holds_back_followers`, `recovery/sound_keys_beside_a_lost_page_take_no_commits` |
| D6 | A primary that has lost both headers takes the spare | `damage/both_headers_damaged` |
| D9 | A full follower serves, and says how much room it needs | `Space.AFollowerWithoutRoomSaysSoKeepsServingAndGoesOnOnceThereIs` |
| D13 | Pins, backups and transfers share one budget | `HoldsTest.KeepsPinsAndBackupsWithinTheBudget`, `e2e/test_budgets.py` |
| D14 | Spools keep within their budget | `SpoolHoles.TheFilesKeepWithinTheBudget`, `Spooling.ASpoolGivesWayWhenTheDiskFillsLater` |
| O25 | The `make` targets work on Debian 12, and install what they lack | `e2e/test_install.py` for the install and the package; none for installing what is missing |
| O26 | The package starts nothing and leaves the data, and units restart only after a crash | `e2e/test_install.py::test_the_units_commands_run_a_fleet` runs their commands; I found none under systemd |
| U2 | An unknown format is refused by name | `e2e/test_bad_input.py::test_an_unknown_format_is_refused`, `Directory.RefusesOneThatIsLockedForeignOrOfAnUnknownFormat` |
| M8 | The fleet page puts trouble first, and shows when it has no answer | `clients/test_browser.py` |
| M11 | A file system that cannot say what is free is not taken for full | `PinsOnAShortDisk.WhereTheFileSystemCannotSayOnlyAFailedWriteEndsOne` |
| X8 | The fleet's address limits links and handshakes, and a member always gets one | `limits/followers_lock_a_standby_out`, `Tls.SilentAndGarbledPeersAreDroppedAndKeepNobodyOut`; with lower limits |
| X10 | The default cache is a third of the memory | `DefaultCache.IsAThirdOfTheMemoryWithinLimits` |
| X13 | A server never waits for stderr, and aborts safely without memory or a thread | `e2e/test_surroundings.py` |
| X14 | A smaller cache recovers everything, and a malformed frame closes only its link | `e2e/test_bad_input.py::test_garbled_fleet_frames_close_only_their_own_link`, and `history/faults_recovery.py` for the smaller cache |

## Held in part

Nothing that was tried broke these, apart from the oddities named for F16, O19 and M7.

| Id | Promise | Not checked |
|---|---|---|
| B4 | A delta on the wrong base is refused, and a snapshot follows | A forged delta |
| B7 | A follower restored to a far older version takes only a proven delta | More than some 100,000 versions behind |
| P7 | No follower stops commits, or makes the primary grow without bound | The disk; more than six followers. See X11 for memory. |
| C8 | 13,600,000 IDs are remembered across crashes and takeovers | A takeover with the full number |
| R5 | A pin can be extended, by up to 64 holders | 64 holders |
| T1 | Stock Redis clients work with their default settings | redis-py 7, which could not be installed |
| T6 | `SCAN` and `KEYS` are in order, and read only the pattern's prefix | How much they read |
| T16 | An error has its listed code, and says what to do | Codes that no run met |
| H5 | Each HTTP error has its body and listed status | 408, 413, 500 and 507 |
| S5 | Guesses are slowed, for the guesser's address alone | Other addresses |
| S11 | Range deletes and operators' requests are logged with their user | An archive's, once an hour |
| S15 | A bad certificate is refused | Bad chains, and the check at a start |
| S16 | A page from another origin can neither read nor commit | A real browser |
| S17 | Fleet links use TLS 1.3 and tokens, whose holders cannot change what is served | Forged bodies |
| G3 | With etcd, a standby takes over in about a second | The second; it took under 4 s on a loaded machine |
| G7 | A passed-over member acknowledges nothing, and its followers move in about 20 s | The 20 s |
| G10 | A restarted member counts only once confirmed | Seen only through P8 |
| G13 | Status says for whom a group waits, and what to do | More than two members |
| G16 | A standby refuses a commit and names the primary | HTTP's 403 |
| G18 | An etcd that is down, empty or old costs no commit | An etcd from an old backup |
| G20 | A primary with a bad disk steps down, and a bad link deposes nobody | Who leads afterwards; nothing was lost |
| G22 | A primary and its followers become members with their data, with a short pause | The pause's length |
| G25 | A member's directory runs neither as a single primary nor as a follower | As a follower |
| G26 | A member with old files counts as empty, and changes none until it has a copy | That its files stay |
| V7 | A changed slice costs only what was added, and the old one serves meanwhile | The bytes fetched |
| V13 | `--convert-to` spares abandoned records and unknown directories | Unknown directories |
| V14 | Definitions reach followers, backups and archives, and older releases refuse slices | Archives and older releases |
| F1 | A follower accepts only a signed body that rebuilds the signed root | Forged bodies |
| F3 | A follower with history that the primary lacks keeps it, and fences the primary | Another database's follower |
| F13 | A sound follower serves within 1 s, and says if it is unvouched | The second, and `unvouched` |
| F16 | Of two clones the later takes a new id, and keeps its data and restore id | Which takes the id. Twice the original took a new restore id after its rebooted clone. |
| D3 | A primary corrects or mends its log, or is fenced | Damage with no follower in step |
| D5 | A damaged follower recovers, and discards no primary's data | What it may not discard |
| D10 | After a failed write a node says `failed`, and reads go on | That every read goes on; none was wrong |
| D11 | Nothing is acknowledged into a deleted, moved or replaced file | Moved and replaced files |
| D12 | A node puts deleted files back, and leaves a replacing one alone | A replacing file |
| A3 | It holds neither the key nor tokens | Tokens |
| A5 | Neither an outage nor a wrong clock empties it | Wrong clocks, other than a fast one |
| O6 | `promote` needs `--force`, and first catches up from the best follower | Its choice of follower |
| O13 | A delta file updates a ship, and a bad one changes nothing | A damaged file |
| O15 | `give-up` deletes only the lost page's keys, and a group may refuse | A group's refusal |
| O18 | A command's file is private, whole, and the node's user's | `archive` as root |
| O19 | Exit codes are as listed | Code 4 for a sync: an injected `ENOSPC` there gave 1, and in a write 4 |
| O23 | `--help` is complete, the command line wins, and unknown keys are errors | `--help`, and which wins |
| I1 | Import and export take bounded memory, and outlast a pause | The memory |
| I5 | Commands outlast the loss of a member | All but `export` |
| I10 | Import sorts keys, and leaves no temporary file | The files after a crash |
| U5 | The program and the package refuse `--sync-followers` | The package |
| U8 | A newer package restarts its units, and a backup is the way back | The package |
| M2 | States and fields mean the same in every form of status | The fields' meanings |
| M3 | `state_reason` says what happened and what to do | States beyond five |
| M7 | Status shows each follower's release, slice, pace, disk and bytes | An absent follower's pace showed as 0 after a switchover. |
| M9 | `/metrics` has each listed metric, and the alerts cover ships | Six metrics; no rule was evaluated |
| M10 | Metrics and alerts cover archives, groups and certificates | No rule was evaluated. |
| L1 | The library's commits are atomic, durable and thread-safe, and share syncs | The sharing |
| L4 | Its failures throw the listed kind, and it goes on | `kIo` |
| L6 | `accept_loss` goes on, and gives no version out twice | A rolled-back volume |
| L8 | It may be a static, outlasts `chdir`, and takes no signals | Statics and signals |
| L9 | It installs, and works through `find_package` | The package |
| X2 | Requests keep to the limits on arguments, scans, pages, patterns and waits | 10,000,000 keys, and 512 MiB of pages |
| X7 | Before a login, requests are small and no HTTP body is read | HTTP |
| X9 | Connections leave descriptors for the store | A store that lacks one |
| F22 | The estimates of bandwidth and lag | One run at 300 MB agreed with them; no other size |

## Held

This covers the cases that were tried, within the [stated limits](../docs/internals/limits.md).

| Id | Promise |
|---|---|
| B1 | An acknowledged commit survives any crash of the primary |
| B2 | A follower shows one exact version, and says which |
| B5 | Followers may lag, and are never wrong |
| P2 | Every read is one committed version, with one time and root hash |
| P4 | A delta fits only its base, and only abandoned versions cost a snapshot |
| P5 | A follower serves what it has with no link |
| C1 | A commit is atomic, and its operations apply in order |
| C2 | Conditions see every earlier commit, and a refusal changes nothing |
| C3 | `ADD` adds to a 64-bit integer, or conflicts |
| C4 | `IFUNWRITTEN` fails for a key that was put or deleted since |
| C5 | Versions follow the order of acknowledgements and of a connection |
| C7 | An unknown ID runs only if the primary has all IDs after `SINCE` |
| C9 | An ID without `SINCE` is refused |
| C10 | Crashes and power losses, even of all nodes, lose nothing |
| C11 | A rolled-back single primary gives no version out twice |
| C12 | Versions and restore ids stay below 2^53 |
| R1 | Reads give the version and the restore id |
| R2 | `RANGE` keeps its bounds, order and limits |
| R4 | `AT` reads the pinned version for as long as asked |
| R7 | `CHANGES` from 0 replaces the range, in pages |
| R8 | `BLOCK` waits for a change |
| T2 | Redis's writes have Redis 7's replies, and each is one commit |
| T3 | So do its reads, which a follower serves only with `--plain-reads` |
| T4 | `LASTREAD` gives the last read's version |
| T5 | A write's reply shows only what is durable, and needs no retry |
| T7 | A cursor works on any connection, and misses no key |
| T9 | A whole pipeline may be sent before reading, up to the buffers |
| T11 | A read between a transaction's writes has no version |
| T12 | A refusal in queueing aborts the transaction |
| T13 | `WATCH` notices every write |
| T14 | One ID covers its whole transaction |
| T15 | `HELLO`, `AUTH`, `CLIENT` and their like work as in Redis |
| H1 | HTTP has the versions, operations and limits of the Redis protocol |
| H2 | Every HTTP read has the version and restore id as headers |
| H3 | `min_version` waits, and `at` reads a pin |
| H4 | Binary keys and values pass through HTTP |
| H6 | An HTTP commit is JSON of up to 128 MiB |
| H7 | Unknown parameters and conditional headers are refused |
| H8 | `HEAD` works, and a page of changes stops at 4 MiB |
| H9 | Passwords work as Bearer and Basic |
| S1 | A node listens beyond loopback only with a password |
| S2 | With any password, every client must log in |
| S3 | The read password cannot commit |
| S4 | No log, status, backup or process list shows a password |
| S6 | Only a known user that is on can log in |
| S7 | A user reaches no key beyond its rights |
| S8 | Requests that reveal a value need the right to read |
| S9 | Operators' requests need `+@admin` |
| S10 | A rule that would not be enforced is refused |
| S12 | SIGHUP reloads passwords, users and the certificate, or changes nothing |
| S13 | An old password has its grace, and new rights hold at once |
| S14 | With a certificate, clients get only TLS 1.2 or 1.3 |
| S19 | A restored primary feeds nobody until `token confirm` |
| S20 | A fenced primary neither issues nor revokes tokens |
| G1 | A pair has each commit on both members before it is acknowledged |
| G2 | Three or five members go on without a standby |
| G4 | A takeover costs no snapshot, restore id, commit ID or revocation |
| G6 | `takeover --force` loses commits only in the stated cases |
| G8 | A pair's member that restarted alone waits |
| G11 | Any or all members may restart with no operator |
| G12 | A waiting group answers `READONLY` and `LOADING` |
| G14 | After `ROLE` says `master`, no read is stale |
| G15 | Every member answers as a Sentinel |
| G17 | `switchover` and SIGTERM hand over, and commands take any member |
| G21 | An empty member of the same name replaces a lost one |
| G23 | Members can be added, removed and readdressed |
| G24 | Moving a single primary by way of a pair loses nothing |
| G27 | A survivor can be restored when the majority is gone |
| G29 | No takeover abandons what was read or shipped |
| V1 | A ship holds its slice, exactly, and is sent no other key |
| V2 | 2,000 slices of 256 ranges work |
| V3 | A slice cannot be promoted, restored as a primary, made a member or archived |
| V5 | A ship sees no other slice's name or ranges |
| V6 | Status, `export` and pins keep to the slice's ranges |
| V8 | Changes of slices are durable, and a removal revokes the tokens |
| V9 | A change of a slice that a promotion lost holds again |
| V11 | A ticket gets only what its token allows |
| V12 | `--convert-to` changes a follower's slice, and a wrong token loses nothing |
| F15 | A follower with a lost commit fences a rolled-back primary |
| F17 | `followers` runs each region, within shared totals |
| F18 | Its SIGHUP applies changes, and a bad file changes nothing |
| F19 | It restarts a crashed follower, and the others go on |
| D1 | Damaged bytes are never served, and are mended |
| D7 | On a full disk reads go on, nothing is lost, and the node resumes |
| A1 | An archive keeps its points on schedule |
| A2 | Any whole node can supply it |
| A4 | It goes on after outages, restores and promotions |
| A6 | `--at` chooses the last point that is not later |
| A7 | Its restore reads all first, and gives the latest slices and revocations |
| A8 | `verify` checks and lists its points |
| A9 | A live archive can be copied |
| A10 | The archiver names a bad file, and goes on without it |
| A11 | It refuses another writer, another database and a slice |
| O1 | A backup is one exact version, without the key |
| O3 | `restore` verifies first, and gives a higher restore id |
| O4 | A restored primary has exactly the backup's state |
| O10 | Neither acts on a running node, a spoiled backup or another's key |
| O12 | Abandoned records are saved first |
| O14 | `diff` and `import` undo a window of writes |
| O16 | `compact` removes deleted text, keeps the rest, and can be interrupted |
| O20 | `init` and `primary` overwrite nothing, and a server locks its directory |
| O21 | A stopping primary waits for its followers |
| O22 | Signals stop a server cleanly, or are ignored |
| O24 | A command gives up on a silent node |
| O27 | The manual's procedures work as written |
| I2 | An export is one version, and imports to the same bytes |
| I3 | No exported cell runs as a formula |
| I4 | An unfinished export resumes |
| I7 | Import takes JSON Lines and CSV |
| I8 | `--key-column` reinterprets no cell |
| U1 | The data of every earlier release opens |
| U3 | Nodes of 0.3.0 and 0.4.0 follow and feed this release |
| U4 | Older nodes are refused, and go on by delta once upgraded |
| U6 | From `--sync-followers` to a pair, commits pause only as stated |
| U7 | A group with etcd upgrades with only the stated pause |
| M4 | The three probes tell the truth |
| M6 | A second-hand row's figures are bounds |
| L2 | A `View` is one unchanging version |
| L3 | A repeat of its commit with an ID changes nothing |
| L7 | It refuses a locked or foreign directory |
| X1 | Keys, values, commits and requests work up to their limits |
| X3 | Bad RESP gets an error after the earlier replies |
| X4 | Connections and buffers are limited |
| X5 | Stalled and idle peers are closed |
| X6 | A client that has stopped sending still gets its replies |
