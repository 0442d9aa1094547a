# Numbers set aside, built

**Problem.** `version-given-twice` has two causes: [a successor's slow clock](a-jump-below-lost-versions.md), and [a replaced primary that skips onto its successor's numbers](skipping-ahead.md#a-replaced-primarys-numbers).
The designs that set numbers aside had been judged only on paper. I built them on a7c2afe6, for a single primary. **None is landed**, since each breaks a promise that holds today, or only moves the meeting.

## What was built

| Design | Rule |
|---|---|
| Ranges | A jump goes to the clock plus as many times 2^45 as take it 2^45 past all that it knows, and at least once. A plain restore stays in its range. |
| Classes | Blocks of 2^18 numbers alternate between two classes. A jump takes the class that the last jump did not, and skips land in their history's class. |
| Classes with hops | A run that nears its block's end also skips the other class's block. |
| A capped skip | After a jump, a skip stops at the time of the last commit, below which no successor can have jumped. |

## On the real programs

| Script | Today | Ranges | Classes | With hops | Capped |
|---|---|---|---|---|---|
| `replaced_primary_skips_onto_its_successors_numbers`, without its demand that the skip lands ahead | Wrong after 4 s away | Wrong after 407 days away | Right | Right | Right |
| The same, with 600,000 commits by the successor | Wrong | Wrong after 407 days away | Wrong | Right | Right |
| `slow_clock_gives_out_a_lost_version_again` | Wrong | Right | Right | Right | Wrong |
| The same, but the lost primary had jumped too, under a clock 1 ms ahead of its successor's | Wrong | Wrong | Wrong | Wrong | Wrong |
| `two_unheard_promotions_keep_order` | Right | **Wrong** | Right | Right | Right |
| `promoted_primarys_volume_rolled_back` | Right | Right | Right | Right | **Wrong** |

Each cell is one or two runs. The last two scripts are new, and stay as guards. Passing the slow clock's script means little: it sets the clock by the lost version, and these designs part the two. The fourth row is the same bug.

400 `cluster` seeds from 5000 passed today, with ranges, with hops and capped, and none met the known issue. So the simulator does not find the two new failures, and its excuse must stay.
With ranges and with hops I also ran all of `promotion` and `history`. No script gave a wrong verdict but the known issues. Ten or so gave none, since the library and the earlier releases were not built.

| Design | Why it is not landed |
|---|---|
| Ranges | They turn "away for longer than it had been committing" into "away for 407 days", which is a real gain. But a ship that missed two promotions jumped 2^45 below an acknowledged commit, with right clocks, and could not call it `ABANDONED`. And 2^53 has room for about 200 promotions. |
| Classes | They pass both old scripts only because those make 3,000 commits. |
| With hops | They do part a primary from the one just before it, but not from a rival or the one before that. Each hop added 34 bytes to the lineage, which is 168 kB a day at 15,000 commits a second. |
| With hops, and blocks of 2^32 | That would be 4 kB a year. But jumps then lead the clock by up to 2.4 hours, and the script of order failed. In my build the rule for a slow clock made that lead longer still. |
| Capped | Three runs from one snapshot gave out the same two versions. A primary that has only just jumped has no room at all below the clock. |

I had guessed that a primary's room is as long as its term. It is only the time from its first commit to its last, since a skip keeps its distance from the clock.

## What no design can do

No second reader has checked these. Both assume right clocks, versions below 2^53, and 15,000 commits a second.

**Histories that never heard of each other can share a number.** One backup can be restored on a new machine in any minute of a year, and each such primary must be able to commit for a year with nobody in reach.
Take one possible run for each minute. Any two can both happen, and neither sees the other, so their numbers must be disjoint. That takes 525,600 × 4.7 × 10^11 = 2.5 × 10^17 numbers, and there are 9 × 10^15.

**If versions are consecutive while a primary runs, a successor cannot keep clear for long even of the primary that it followed.** Say that it is to be safe for a time D. Promote A from some copy, and a minute later B, which has followed A.
A may run on, cut off, so B must begin above the 15,000 × D numbers that A may use. A minute after that, promote C from the same copy as A, with no word of either. By the promise of order, it must begin above B's first commit.
But C is just A, two minutes later. So the first version of such a promotion must rise by 15,000 × D every two minutes, whether or not any of this happens. Over ten years that allows a D of 2.6 days, and uses every number.

So the first is a limit, and the second takes giving up either order or consecutive versions. What remains untried is hops that the lineage implies and does not list. They would change every reader of a lineage, the groups' entries, and what clients see,
to protect one predecessor. `WAITVERSION` with the epoch from `LASTCOMMIT` is right in all of these cases.
