# Checking the quorum rules

## The problem

[A vote now belongs to a process](a-vote-belongs-to-a-process.md). The rules had survived 6.5 million random walks, but the rarest planted bug showed in only 3 of
400,000, and the walks left out founding, etcd's record, `--force` and everything about files. The Promela model took a disk for a member, and the simulator knew
no pair, no snapshot of a whole machine and no operator. So neither could have seen a mistake in the new rules.

## The model

| Option | Result |
|---|---|
| More random walks | Not tried. The simulator is one already, on the real code. |
| `spin`, with every fault at any time | Not finished after 2.5 million states, with one election and two new entries |
| The same with one clone, no restarts, no hopeless candidates and no idle writes | 87,000 states. With three new entries, 1.2 million in 8 s. |
| Many such searches, each with the faults that one rule is about | Chosen: 21 searches, of 14 s at most. With the older model and all planted bugs, 7 processor-minutes. |

What made it small enough:

- A run has no number. When it ends its name is struck out of every log, so restarts need no bound.
- A rollback goes to any prefix of the log, with the lowest term and no vote. That allows the most, so no snapshot is kept in the state.
- Every state asks whether someone who lacks a commit could win an election now. That sees one term further for nothing.
- A search starts with a seat already away, pending or missing, and spends no entries on getting there.

Each of 35 bugs is planted within bounds that are searched to the end without it. Four more cases break an assumption, and must fail too.
The older model stays, for unsynced writes and marks. Putting those into the new one would have multiplied its states.

It agreed with the seven rules, and found these around them:

| Finding | Outcome |
|---|---|
| A founder of three that confirms all runs in its first entry loses commits: its clone founds again with the same empty runs, and the first then has a majority with one that is still empty. | The others begin as pending. |
| `--trust-disk` that counts pending seats forks with a takeover, though no disk went back. | It counts confirmed seats only. |
| etcd keeps two takeovers apart only if the record is refused to the earlier claim. The first draft of the code had that wrong. | Refused. |
| A suspect is not sound as soon as its only run is confirmed. A clone's answer outlives the clone, and makes a full house with the next suspect's. | It must hold a later commit too. That is the limit's wording; no rule changed. |

A primary that adds or removes seats while it commits alone broke nothing in 1.9 million states. Three seats may be too few for that, so only a scenario guards the rule.

## The simulator

Safety needed little: a check of reads after `ROLE`, and a count of suspects that keeps the faults within the tolerance. Liveness was the question, since a group may now
rightly wait.

| Option | Verdict |
|---|---|
| Force a takeover whenever commits stop | Hides every wrong wait. |
| Work out from the members' status what they need | The code would be judging itself. |
| A drill for each row of the table of faults, which knows what it did and so the most help that may be needed | Chosen. A seed ends with one, and the scenarios run each on every shape. |

A drill also fails if commits go on where the table says that they wait. That looked pedantic, and found [the one bug that could have lost commits](bugs/force_outlasts_its_command.md),
with no loss in the run. The others were waits without end: [after etcd was put back](bugs/emptied_member_finds_nobody_after_etcd_is_put_back.md),
[after a fence](bugs/lifted_fence_still_hides_a_members_version.md), and after two slips at once. A switchover and a takeover were also refused for no good reason.

Most bugs planted in the code fall within 20 seeds. An unsynced mark took 242 and one of three going on alone 8 or 329, so those, and the rules against old answers, are left to
scenarios. Counting a commit from an earlier term took 238, and after later changes over five minutes, so it has one too.

## Wrong guesses

- **A pair that never became whole across 100 ms had a bug.** Its seeds allowed 100 bytes on the way at a time. A primary that commits alone waits for nobody, so over a link that is slower than the load the other never catches up.
- **No member of a sound group is ever fenced.** A pair's replaced primary has no lease, so a follower can be the first to tell it.
- **A test that passes after a fix tests the fix.** Two passed before it as well, one of them in four versions. Each was rewritten until it failed without its fix.

## A group that only looked whole

Seed 35 failed at 13b9cd7b with five members waiting. All standbys' disks had been full for 6 s. They got room just as the primary was marking one
away, and `Region::whole` took the group for recovered, since that seat still counted. Two others were then killed 20 ms later, which left three of five out, and the
rules say to wait. The product's `group wait` also asks that every member can sync and has caught up. `whole` now does too, so each recovery must get further than before.
