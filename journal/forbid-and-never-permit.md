# Promotion and restore: the fleet can forbid, and never permit

## The problem

0.3.0 let `promote` pass without `--force` if it could prove that no node had more. The proof (who-must-answer.md) had 16 kinds
of refusal and three excuses. A fresh review still found a loss with exit code 0 (a clone of the last heir), a false refusal (a
moved primary) and a wait of 4.5 s whatever `--patience`. The set of followers is open, and an id can be copied, so no such proof exists.

## One procedure

`node/succession.cpp` asks, fetches from the best, asks again briefly, and refuses on what was shown. Silence is only named. The
announcement of the jump was a class of its own; it is now the same survey with a jump in its hand.

| Question | Chosen | Instead, and why not |
|---|---|---|
| Fetching from a ship that can only call | The command holds the key, so it answers as a primary and sends `MendRequest`, which followers of 0.3.0 already serve. The chunks go to the follower's engine. | `Mending` writes straight into a primary's store, but cannot ask a node that was dialled, or cross a jump. A new frame would leave out 0.3.0. |
| A crashed primary's last version has no signature, so its fetch was a whole snapshot | It is signed first, once another node's lineage proves that it is real. 20 changed keys of 2,000 then take under 20 kB, of 200 kB. | |
| When to stop waiting | When all that are listed or named have answered. A command that fetches listens for 3 s at least, since an old list lacks newcomers. | A relay's report of a ship could end the wait sooner, but can be 20 s stale. |
| What a restore without `--force` does to versions | It skips. It has no proof, so it must abandon nothing. | A jump would make a returning ship throw away commits that nobody chose to lose, and would let an isolated old primary outrank its successor. |
| Whether a restore fetches | Yes, unless it is plainly meant to go back: a backup, old data under a sound witness, or `--force` on a machine that was not copied. | Always fetching would undo a deliberate rollback. |

## The clock

A jump went to the time in microseconds, and was refused if that was not ahead. Refusing a clock that is *ahead* needs a
trusted time, which a standby after a disaster lacks. So none is refused. If the clock is behind a known version, before 2024
or after 2112, the jump goes 2^40 to 3 × 2^40 ahead. The least is two years of 15,000 commits a second, and over 1,300 such jumps fit below 2^53 even
from 2112. The place within the stride is the clock ÷ 16, not a random number, so that the later of two rival promotions still wins,
except across a wrap every 200 days. A jump that turns out too low is fenced, and the next one knows better.

## Revocations that may be forgotten

A marker file would have stayed on the founder of a group, and a switchover would have lifted the hold. The hold and its end
are names in the list of revocations instead, which is already signed, replicated and backed up. They name the jump, or a trial restore that
dials production would stop the real primary.

It applies when the state directory is lost or copied, unless the operator vouches for the copy and no later commit disproves that. At first a
dialled node that was as far as the backup lifted it. That was a follower's word permitting: a revoked relay is just such a node, and cannot know of
its own revocation. A restore without a jump names the first version that it skips. Holding after every move was weighed too, but the operator
has only just vouched.

## A ship that turns up after a restore

A second restore cannot fetch from it, even if no client has committed. The primary and its followers are at the skip's empty version by then, and no store
goes to a lower one. So they need a jump and a snapshot whichever command runs, and `backup` of the ship with `restore --from` already does that with no loss.

## Gaps in the abandoned file

`CHANGES` lists the last gap of every changed leaf, which would bury the real lines. A gap matters only if the new history has put a key in it, so
only those are listed. One line for each such key was simpler, but a new history that appends a million keys would have filled the file.

## Wrong guesses

- The 3 s wait was first for every command. The script that kills a rescue restore at each sync then ran out of time. A command that fetches nothing has no use for strangers.
- A primary on hold first refused callers before the welcome, and so never got their revocations. It now welcomes each run once.
- The skip was first left to the first commit, so that a second `restore` could still fetch from a late ship. Then the first commit with a fresh
  `SINCE` got `UNKNOWN`. The primary now takes an empty version at once.
- The rewrite dropped a follower's `--accept-damage`. Rereading it found that.
