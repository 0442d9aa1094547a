# Skipping ahead, without fencing the successor

A primary whose volume is rolled back cannot know it, and gave its lost versions to other commits. So one that has heard from none of
its followers skips. But that is also just what a replaced primary does when it comes back, and "abandoned" meant "below the latest
jump". After a skip it is not, and its header would fence the new primary.

All options were judged by counter-examples. None is a matter of speed.

## How far

| Option | Verdict |
|---|---|
| To the time in microseconds, as a jump does | No. Every replaced primary lands above its successor, where followers of 0.3.0 see a fork. One start under a fast clock puts the database ahead of the clock for good. |
| A fixed or random stride | No. Two rollbacks to one snapshot collide, or the second lands below the first and grows into it. |
| As far as is sure to stay below any jump | No. After a promotion that can be a few seconds' worth, and a primary that runs on, cut off, cannot know when it was replaced. |
| Let jumps leave room for skips | No. Rival jumps are ordered by the clock, and a restore from an old backup would land below the history that it replaces. |
| **One version for each microsecond since its last commit** | Chosen. It keeps its distance from the clock, which before the first jump or restore is 57 years. |

I first left the skip's empty version with the old commit time, so a second skip counted the same time again. And a rollback to just after a
restore skipped to the very version that the restore had. Both were found on paper, and `standing_test.cpp` covers the second.

## Staying abandoned

After a promotion the distance is only as long as that primary has run. One that is away for longer passes its successor.

| Option | Verdict |
|---|---|
| Compare the two lineages' jumps | Right, but half of the places that ask have only a point: evidence, vouchers, notes and witnesses, in formats that 0.3.0 must read. |
| The successor jumps again by itself | No. It could so abandon a third primary's commits, on a follower's word. |
| A hash of the last jump in the epoch's id | No. It fails when the successor never had that jump. |
| The number of skipped versions in the epoch's id | Built first. The old rule then holds for the number that the version would have had. But 14 bits round it by one part in 8,000, and the error fences the successor. |
| Round the skip up to what 14 bits can say | No. After a year's skips, two rollbacks within an hour would land on one version. |
| **The last jump itself in the epoch's id, to a quarter of a second** | Chosen. It orders jumps, which a hash does not, and its error does not grow with the skip. |

The count's error was thought to need an absence 8,000 times as long as the primary's term. But wrong clocks make skips huge: the history
checker fenced a true primary within a minute of its first run with them. The jump takes 35 bits, and the id keeps 20 random ones. About one older id in 50,000 passes for such a one.

I had assumed that a follower could take a snapshot of a lower version. No store does. So the successor skips past an abandoned version when it sees
one, which also keeps it from reusing that number. A group skips by an entry whose record has no commits, so its format is unchanged and the skip is
one write. An empty commit followed by a relabel was the first idea, but a crash between the two would have looked like a fork.
A version that the successor never sees can be given out again, once it has made that many commits.

## Who counts as reached

Only a follower that it knew, and that has all that it knew any follower to have. A ship that has been away for a week says nothing of yesterday.
The choice waits for the first commit, so starting a primary a little before its followers costs no skip. A primary that never had a
follower does not skip, since every restart of every small installation would.

## Nobody counts as reached

That rule let a follower's word permit: one that had missed the lost commits too kept the primary from skipping. A primary with no follower
never skipped. Both gave versions out twice (`old-disks/rolled_back_primary_trusts_a_follower`).

| Option | Verdict |
|---|---|
| **Skip at every start** | Chosen. It deletes the rule above. I expected dozens of tests to count versions across a restart, and seven of the replica's and the fleet's did. |
| The first start too | No. The quick start, and any program written from it, takes a new database's first commit for version 2. A first start counts as new only for an hour after `init`, so an image of a fresh machine skips. Within that hour this is a choice, and no limit of information. |
| A random skip, which needs no clock | No. The lower of two runs grows into the higher, so it turns a sure case into a likely one. At 2^37 a start, 65,000 starts use up all versions. |
| The clock's skip plus a random one | No, for the first of those reasons. |

So a clock that goes back with the disk is a limit: the two runs then differ in nothing that could order them.

An epoch's 20 random bits mattered while two runs from one snapshot could both go on without a skip, and so share versions. Now they share one only
under that limit. A machine that is resumed with its memory keeps its very epoch, so more bits would not remove the limit.

## A replaced primary's numbers

Its skip lands anywhere between its last version and the clock, by when it starts. To be clear of that, the successor would have to keep its versions
at the clock for ever, where the next replaced primary's skip would land. Jumps that leave room only delay the meeting. Sets of numbers that are
disjoint for ever must be handed out in advance, which rival promotions cannot do. It is part of the limit for a primary that is cut off.

## No disk can say that it is new

The hour after `init` was a hole, and a founder and the library never skipped. The rule is now that whoever has only a disk's word skips. What was left to
decide is how a new database can still count from 2, as the quick start says.

| Option | Verdict |
|---|---|
| The first start skips too | The simplest, and safe. But every program written from the quick start would wait for a version that is `ABANDONED`. |
| A shorter time after `init` | No. It only narrows the hole. |
| The boot id in the witness | No. A volume can be rolled back with no reboot. |
| **A flag in shared memory, which `init` raises and the first commit takes** | Chosen. No snapshot of a volume has it, and losing it costs only a skip. The library needs none, since the process that makes a database knows that it did. |
| The same flag from each run to the next, so that a plain restart skips nothing | No. Move the volume to another machine, run, roll back and return: the first machine's flag is still up, and it counts on into the numbers of the second. |

That last case also threatens the flag of `init`. But there the numbers can be handed out in advance: a first commit without the flag goes above 2^49, which
a run from 2 cannot reach for 17 years.

## A group that has only its disks

When all members restart, all may have been rolled back. Their commits are then lost, but their numbers need not be used again.

| Option | Verdict |
|---|---|
| Skip in every term | No. An ordinary takeover has a process that remembers, and should cost no numbers. |
| Skip as the term opens | No. A restart of all would make a version though nobody commits. |
| The winner remembers to skip at its first commit | No. A switchover before that forgets it. |
| **The opening config names the last version, and whoever commits right after that version skips** | Chosen. Nothing has to clear it. |

A group's epochs now name their jump after a skip, as a lone primary's do. Otherwise a replaced group could skip past its successor and fence it.
Where a pair gets two primaries, they can still share numbers: neither knows of the other.

## Promises that changed beyond the design

| Change | Could any design keep the old promise? |
|---|---|
| A skip at every start | No. A rollback leaves the bytes of a power loss, a follower's word cannot permit, and the flag in memory fails as above. |
| A new restore id at a jump, after a restart | No. A follower that showed an abandoned version and was rolled back has the same disk as one that never did, and the new primary knows nothing of either. |
| A plain `takeover` beside a live clone | No. The cut-off member sees what the other's death would show, so it must go on. The other sees what a crash and restart would, so it must resume. Both seats are then suspect, which is beyond what any pair bears. |
