# A promotion that loses nothing, or says so

## The problem

At dc0b825 `promote` asked only the addresses in `--peers`, and skipped those that were silent. A standby that had been
stopped for 100 commits was promoted with exit code 0, and the one follower that had them then erased them. With
`--sync-followers 1` the same happened when that follower was rebooting. `restore` took a copy whose data file was older
than its header, and served `CORRUPT`.

## Whom to ask

| Option | Why not, or why |
|---|---|
| The `--primary` list and `--peers` | They name standbys, not the depot that holds the commits. |
| The primary's notes of followers | They are on the disk that was lost. |
| The whole list in every pulse | About 40 bytes a member, so 48 kB four times a second on each of 1,200 links (computed). |
| **A list with a serial for each change, passed down the tree** (d7d9041) | A follower that comes back is sent only what changed, from any source. |

Only the last was built. Each start of the primary begins an edition, which is sent whole: its file can trail what it has
sent, so a serial must not be used twice. Removing a member does the same, which saves having tombstones.

## When the answer is enough (057fc62)

Requiring every member is sound, but with 300 ships at sea every promotion would need `--force`, which would then mean nothing.
So a member that was away may be missing, if the list is the primary's last. No node can know that. The stand-in is that
one of those asked was running when it lost the primary, which a stopped standby was not. A partition can fool it, so
with `--sync-followers` every member must answer, and that stand-in is needed as well, for members that joined unseen.

Wrong guesses:

- That a list which is pushed at each tick of 100 ms is prompt enough. A test joins, commits and kills within one. Lists
  of up to 64 members now go at once.
- That a promoted node could simply take itself off the list. Its old relay reported it as absent to its new self, and
  the next promotion was refused for it. The history checker found that. It now keeps its former id.
- That "was in contact with the primary" means a heartbeat. The first pulse can lack one.

## A follower that joins while the standby is cut off

The stand-in failed on real processes. With `--sync-followers 1`, the standby's link went silent, a second follower joined
and confirmed a commit, and the primary was killed. `promote` exited 0 without that commit.

| Option | Why not, or why |
|---|---|
| `promote` refuses unless it saw the primary's end | A dead machine and a cut link look the same, so the usual failover would need `--force`. |
| The newcomer calls the listed relays when it loses the primary | No help if it went down with the primary. |
| **A newcomer counts only once an earlier member reports a list that has it** | Every list then leads to it, since `promote` needs word of each member. Chosen. |

Only the last was built. Its price: when the only follower is gone for good, a new one under another name or address releases
commits only after `tidemark forget`. Four gaps were left, each needing a further fault. Each now has a test that fails without its cure.

| Gap | Cure | Instead of |
|---|---|---|
| The member that heard of the newcomer loses power before saving its list | It reports the list that is on its disk, and saves at once | |
| The primary crashes before saving the newcomer | Until then the newcomer neither counts nor is sent a list | |
| That member has no `--fleet-listen`, so `promote` gets its version but not its list | A relay notes each caller's list, and a later one refuses the promotion | Letting only members with an address introduce, which stalls commits more often |
| That member is wiped after the primary went, and answers under its old name | A namesake stands for it only if a primary has listed the namesake | |

**Commits waited for good after a promotion** (cluster seeds 34908396 and 35010656). The only earlier members were the promoted machine's own former ids, so nobody could
introduce its first follower. Dropping members of its name would mend only those seeds. But every list from before the promotion leads to the promoted node, so
its first follower needs no introduction at all, whoever else is gone.

**`promote` was refused for a follower that was there** (history seeds 23119 and 23133). It had lost its witness, and its old id counted as replaced only after 10 s away. Now it does
once its link has closed and a namesake holds the version that the primary had then. Marking it when the namesake joins would overlook a second machine of the same name.

## What a follower saves (e7978ef)

The cells stamped since the histories parted would need only the old tree, but they miss deletions, and include
neighbours that a deletion stamped. All that differs between the two trees would undo the new history's commits when
imported. So both trees are walked, skipping equal hashes, and a key counts if the old side wrote it after the parting, or lacks one
that the new side has had since before. A key that the old side deleted and the new side wrote again is left out. The old
tree shows only that something in a gap went, and the new one does not show whether a put made its key, so two different pasts give the same two trees. A guess would make `import` erase a new
key. Listing the candidates apart would list every appended key. No value is lost, and the new put is what the two would have left in that order.
It runs once the snapshot is built and checked, just before it is adopted, so a follower needs room for both and the file.

## Undoing a range

Restoring the backup into a scratch follower and exporting from it needs room for the whole database. `DELRANGE` and an
import leave the range empty for a while, and ship all of it again. `diff` instead rebuilds the backup's pages in memory,
keeps only their hashes, and writes the keys that differ. That pass is also how `verify` checks a backup, and how `restore`
checks one before it removes the old data, at the price of rebuilding it twice.
