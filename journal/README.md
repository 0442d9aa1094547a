# Journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and the wrong guesses. An entry describes the code
as it was then, and [the internals](../docs/internals/README.md) describe it as it is. [`bugs/`](bugs) has a short note on each bug, with its cause, fix and test.

## Where the time goes in 0.5.0

The speed work for 0.6.0 starts from these runs and trials.

- [One follower at 200 GB](0.5.0-at-200-gb.md)
- [A crowd at 30 GB, on 16 machines](0.5.0-large-crowd.md)
- [A thousand followers, on 103 machines](0.5.0-full-fleet.md)
- [Batch jobs, overload and slow members](0.5.0-stress-test.md)
- [Twelve ways to make 300 deltas](encoding-for-a-crowd.md)
- [How cheap a follower's page can be](page-costs.md), and [which gains survive irregular records](irregular-data.md)

## The work for 0.6.0

- [Making the real size routine](real-size-benchmark.md)
- Where the time goes: [at 200 GB](0.6.0-at-200-gb.md), and earlier [with page lists](page-lists-at-200-gb.md) and [before them](blind-deltas-at-200-gb.md), [in a crowd at 30 GB](crowd-with-encoding-relays.md), [among a thousand followers](full-fleet.md), and [with other workloads](other-returns-at-size.md)
- [One command for a fleet on many machines](benchmark-on-many-machines.md)
- [One planner, and one budget](one-planner.md), and [who encodes a returning ship's delta](who-encodes.md)
- [The planner's targets](the-planners-targets.md), each beside its figure
- [Judging a source](judging-a-source.md), [placing ten thousand](placing-ten-thousand.md), and [the fixed seconds of a return](the-fixed-seconds.md)
- [Trials of slow and lost sources](breaking-the-choice-of-sources.md), and [fewer and faster bodies for a crowd](bodies-for-a-crowd.md)
- [Blind deltas](blind-deltas.md), and [what they replaced](what-was-replaced.md)
- [A link that barely carries blind steps](a-tight-link.md)
- [What a follower keeps after a restore](after-a-restore.md)
- [Following at 200 GB: rare checkpoints, and a start without a replay](following-at-size.md)
- [Reads after a restart](reads-after-a-restart.md), and [what a primary takes beyond a large cache](a-primarys-memory.md)
- [`dispatch` and `counters` with a primary that keeps up](other-returns-with-a-faster-primary.md)
- [What following costs with rare checkpoints](cheap-saving.md), and [building a delta in memory on any number of cores](a-ships-processor-time.md)
- [Short queues on narrow links, and an urgent slice](short-queues.md)
- [Two syncs for a reply](two-syncs.md), and [where each target for batch jobs stands](batch-jobs.md)
- [One pass for a leaf](one-pass.md), and [stored leaves](stored-leaves.md)
- [Packing irregular records](columns-by-name.md)
- [Equal puts and refilled tables](equal-puts.md), and [a slow primary](a-slow-primary.md)
- [Forwarding writes and fresh reads](forwarding.md), and [why a follower is behind](time-left.md)
- [Cheaper checkpoints, and what a start reads](cheap-checkpoints.md)
- [Admission](admission.md), [what it cost a group's commit rate](a-groups-commit-rate.md), and [a far group's throttle](a-far-groups-throttle.md)
- [Rotating the primary's key](key-rotation.md), [encrypted files](encrypted-files.md), and [going back to 0.5.0](the-way-back.md)
- [Speaking only to the previous release](only-the-previous-release.md)
- [All checks in 15 minutes](checks-in-15-minutes.md)
- [A second reading: encrypted files, restores, reads and their tests](second-reading-of-files-and-restores.md)
- [A second reading: checkpoints and admission](second-reading-of-checkpoints-and-admission.md)
- [A second reading: the follower's side](second-reading-of-the-followers-side.md)
- [A second reading: rotation, forwarding and the urgent slice](0.6.0-keys-and-forwarding-checked.md)
- Trying to break [syncs, restores and mending](breaking-syncs-restores-and-mending.md), [shared bodies](breaking-shared-bodies.md), [the start from lists](breaking-page-lists.md), and [the last fixes](breaking-the-last-fixes.md)
- [The promises of 0.6.0](promises-of-0.6.0.md), checked against a record
- [Work that has not landed, and open findings](unfinished-work.md)

## Deltas and catching up

- [The baseline: changed pages, shipped whole](baseline.md)
- [What a delta carries](delta-encoding.md)
- [Packing a chunk](packing.md)
- [Large values in a delta](large-values.md)
- [What to send after a long body](after-the-long-body.md)
- [Steps or a delta, for a follower that is far behind](steps-or-a-delta.md)
- [Kept steps: long paces, and returns by steps](kept-steps.md)
- [Staged work that is never thrown away](staged-work.md)
- [What a staged body costs the processor](cheap-staging.md)
- [Spare threads beside a staged rebuild](staging-threads.md)
- [Rebuilding a body on several cores](parallel-rebuild.md)
- [Why a catch-up at 20 GB left the link idle](reading-ahead.md)
- [Back in step on a cheap disk](the-field-return.md)
- [The long body, at both ends](the-long-body.md)
- [A depot's return: what kept it from its link's speed](a-depots-return.md)
- [At 60 and 120 GB](at-size.md)
- [At 200 GB](at-200-gb.md)
- [A body without an end](endless-bodies.md)
- [Two small gains in a follower's page](two-small-gains.md)

## A follower's steps

- [How a follower makes a step durable](follower-log.md)
- [Cheap steps, and followers that are late with them](cheap-steps.md)
- [A follower that cannot apply steps as fast as they come](slow-followers.md)
- [Steps that read no leaf: pending leaves](blind-steps.md)
- [Memory beyond the cache](beyond-the-cache.md)
- [A cold follower: when steps go blind, and what a restart reads](a-cold-follower.md)
- [Scattered changes, on a follower with little memory](scattered-changes.md)

## The fleet

- [Relays, against feeding every follower from the primary](relays.md)
- [Healing the tree](healing-the-tree.md)
- [Spooling a long body, against holding its version](spooling.md)
- [Chunks in memory](chunks-in-memory.md)
- [Copying bodies through relays, against encoding at each](copying-bodies.md)
- [One body for a crowd, whatever breaks meanwhile](one-body-for-a-crowd.md)
- [The convoy on separate machines](the-convoy.md)
- [The whole fleet](the-whole-fleet.md)
- [The fleet's tails](the-fleets-tails.md)
- [Where the time goes](where-the-time-goes.md)
- [Every follower converges, and tells its true lag](every-follower-converges.md)
- [Lag without trusting a clock](lag-without-clocks.md)
- [A full list of followers](a-full-list.md)

## Links and slices

- [Fleet links and tokens](fleet-links.md)
- [Filling a link that loses packets](lossy-links.md)
- [Thin links](thin-links.md)
- [Waiting on name servers, proxies and etcd](waiting-on-the-outside.md)
- [Slices: clipping the tree, and feeding it to ships](slices.md)
- [Where slices' definitions live](slice-definitions.md)
- [The case at sea](at-sea.md)
- [Several regions on one machine](several-regions.md)

## Commits

- [The commit pipeline](commit-pipeline.md)
- [Speeding up the one writer](one-writer.md)
- [Reads that the writer waited for](cold-commits.md)
- [The tail of commit latency](commit-latency.md)
- [Why commits were slower during a catch-up](commits-during-a-catch-up.md)
- [Commits that wait for a checkpoint](waiting-for-a-checkpoint.md)
- [Twice Valkey](twice-valkey.md)
- [A limit on the pages of one commit](wide-commits.md)
- [Commit IDs](commit-ids.md)
- [The library's commits from many threads](library-commits.md)

## The store

- [4, 8 or 16 KiB](page-size.md)
- [Where to split a page](splitting-pages.md)
- [How a parent points at a child that has no hash or place yet](pages-in-memory.md)
- [Stored pages: patches, dictionaries and segments](stored-pages.md)
- [Deleted text in the dictionaries](text-in-dictionaries.md)
- [Making the log and the header durable](log-and-header.md)
- [A start after a crash](replaying-the-log.md)
- [Cleaning: what to move, when, and what a short disk does](cleaning.md)
- [One room for all that a store keeps](one-room.md)
- [One policy for the disk's room](room-policy.md)
- [Letting a pin last as long as was granted](pins-that-last.md)

## Memory

- [Keeping hot pages and hot readers apart from heavy ones](page-cache.md)
- [A packaged allocator, or our own plumbing](allocators.md)
- [Memory that crept up for an hour](memory-over-hours.md)
- [Bounding what clients can make the server hold](client-memory.md)

## Damage

- [A primary mends its own log](mending-the-log.md)
- [A primary's repair goes into the log](repairs-in-the-log.md)
- [Repairs of any size](repairs-of-any-size.md)
- [A page that rots before any follower has it](pages-that-no-follower-has.md)
- [Mending a follower with wide damage](wide-damage.md)
- [Files that vanish under a running node](lost-files.md)

## Old disks and the witness

- [The witness, and who decides the restore id](witness-and-restore-ids.md)
- [A durable witness, and telling a copy of it](a-durable-witness.md)
- [A tally that moves on](a-tally-that-moves-on.md)
- [A tally in a name](a-tally-in-a-name.md)
- [Three more ways for the originals to come back](originals-and-notes.md)
- [A witness for the library](library-witness.md)
- [One state machine for "may it serve?"](one-standing.md)
- [Skipping ahead, without fencing the successor](skipping-ahead.md)
- [A jump below lost versions](a-jump-below-lost-versions.md)
- [Numbers set aside, built](numbers-set-aside.md)

## Promotion, restore and the archive

- [Promotion and restore: the fleet can forbid, and never permit](forbid-and-never-permit.md)
- [What a follower may say](what-a-follower-may-say.md)
- [Stopping a replaced primary](a-replaced-primary.md)
- [Proof of another history is state](proof-of-another-history.md)
- [Moving a single primary, now that `promote` is for disasters](moving-a-primary.md)
- [The archive](archive.md)
- [A promotion that loses nothing, or says so](promotion-without-loss.md) (since replaced)
- [Who must answer a promotion or a restore](who-must-answer.md) (since replaced)
- [Older releases in a promotion](older-releases-in-a-promotion.md) (since replaced)
- [Commit IDs across a promotion](ids-across-a-promotion.md) (since replaced)

## Pairs and groups

- [A group's log](a-groups-log.md)
- [A vote belongs to a process](a-vote-belongs-to-a-process.md)
- [Checking the quorum rules](checking-the-quorum.md)
- [What the rules for commits cost](what-the-quorum-rules-cost.md)
- [A member's mark](a-members-mark.md)
- [A member's doubt changes no file](a-members-doubt.md)
- [A member that is behind](a-member-that-is-behind.md)
- [Catching up with a survivor](catching-up-with-a-survivor.md)
- [Members fill up each other's commit IDs](members-fill-up-their-ids.md)
- [A primary's bad disk](a-primarys-bad-disk.md)
- [Who can write, and who may stand](who-can-write.md)
- [Room for votes and seats](room-for-votes-and-seats.md)
- [Long and narrow links between members](links-between-members.md)
- [A pair on a thin link](a-pair-on-a-thin-link.md)
- [A pair's primary that cannot hear its standby](a-pairs-cut-off-primary.md)
- [What a pair cannot know](what-a-pair-cannot-know.md)
- [Reaching etcd, and letting clients find a group's primary](finding-the-primary.md)
- [Stopping a group's primary](stopping-a-groups-primary.md)
- [Leaving a group](leaving-a-group.md)
- [A member that was rolled back](a-member-that-was-rolled-back.md) (since replaced)

## Clients and security

- [Threads for clients](client-threads.md)
- [Clients that have left, and what they leave behind](client-budgets.md)
- [Point reads on every core](point-reads.md)
- [Long ranges, large values, HTTP and the library](large-requests.md)
- [CHANGES](changes.md)
- [Redis's requests](redis-requests.md)
- [SCAN's cursor](scan-cursors.md)
- [APPEND to a large value](append.md)
- [Import and export](import-and-export.md)
- [Keeping a failed import's commits from following its resume](import-guard.md)
- [Named users](named-users.md)
- [Slowing password guesses](password-guesses.md)
- [When OpenSSL fails](failures-of-openssl.md)

## Tests and code

- [Simulating the whole fleet](simulation.md)
- [Checking histories from outside](history-checker.md)
- [The code against the manuals of what it uses](checked-assumptions.md)
- [Caveats and contradictions](caveats-and-contradictions.md)
- [Fuzzers, seeds, golden files and upgrades for 0.4.0](checks-of-0.4.0.md)
- [The promises of 0.4.0, checked against a record](promises-of-0.4.0.md)
- [The features of 0.4.0, timed on small and large inputs](new-features-timed.md)
- [Replaced tests](replaced-tests.md)
- [The scripts that moved to a pair](scripts-moved-to-a-pair.md)
- [Build time](build-time.md)
- [Why the source grew](why-the-source-grew.md)
- [Dividing `Store` and `Uplink`](dividing-store-and-uplink.md)

## Releases compared

- [The figures of 0.1.0](figures-of-0.1.0.md)
- [What the new store cost and gained where everything fits in memory](0.1.0-against-0.2.0.md)
- [What 0.3.0's fixes cost](0.2.0-against-0.3.0.md)
- [The figures of 0.2.0 and 0.3.0](figures-of-0.3.0.md)
- [The figures of 0.4.0, beside 0.3.0](figures-of-0.4.0.md)
- [The figures that 0.5.0 shipped with](figures-of-0.5.0.md)
- [The last timings of 0.6.0, beside 0.5.0](figures-of-0.6.0.md)

## The fixes of 0.5.0

- [The promises of 0.5.0, and the result of each](promises-of-0.5.0.md)
- [What the fixes cost](costs-of-0.5.0.md)
- [Tests that the later fixes replaced](replaced-tests-of-0.5.0-later.md)
- [What a source sends, and what covers it](what-a-source-sends.md)
- [Short contacts and one meter](short-contacts.md)
- [Rehearsals meet damage](rehearsals-meet-damage.md)
- [IDs on a tight disk](ids-on-a-tight-disk.md)
- [Gaps in the steps, and followers that lose ground](gaps-in-the-steps.md)
- [Attesting a version](attesting-a-version.md)
- [A member's copy](a-members-copy.md)
- [A second reading of the limits, promises and changed tests](second-reading-of-0.5.0.md)
- [Where the manual contradicted itself](contradictions-of-0.4.0.md)
- [A seat belongs to a directory](a-seat-belongs-to-a-directory.md)
- [Conditions fail closed](conditions-fail-closed.md)
- [How a revocation and a withdrawn range stay so](grants-stay-withdrawn.md)
- [Order in an archive](order-in-an-archive.md)
- [Which limits of history no design removes](proofs-of-limits.md)
- [Repairs in parts](repairs-in-parts.md)
- [Tests that the fixes of 0.5.0 replaced](replaced-tests-of-0.5.0.md)
- [Rival jumps](rival-jumps.md)
- [Rollbacks and reboots](rollbacks-and-reboots.md)
- [Stock clients and errors](stock-clients-and-errors.md)
- [Surveys](surveys.md)
- [Never destroying the only copy](the-only-copy.md)
- [Who speaks for a follower](who-speaks-for-a-follower.md)
- [A relay's memory](a-relays-memory.md)
- [Anchors and tags](anchors-and-tags.md)
- [Five shapes that no run had reached](five-shapes-that-no-run-reached.md)
- [The large runs of 0.5.0](large-runs-of-0.5.0.md)
- [A transfer that outlasts its old pages](outlasting-old-pages.md)
- [Tests that the last fixes of 0.5.0 replaced, and second readings](replaced-tests-of-0.5.0-last.md)
- [Tests that were changed against chance failures, outside pairs and groups](replaced-tests-of-0.5.0-chance-rest.md)
- [The same for pairs and groups](replaced-tests-of-0.5.0-chance-groups.md)
- [Second readings of those changes](second-readings-of-the-chance-failures.md)
- [The last fixes, as their testers found them](testers-of-the-last-fixes.md)
