# Rival jumps

**Problem.** Of two restores or promotions, the higher abandoned the other, and a clock chose the height. So a lost primary could boot and undo its successor's commits.

| Option | Verdict |
|---|---|
| `restore` tells the followers | Done, and it passes the script. But it does nothing if they were off. |
| Refuse a clock that is behind what the command can see | No. The wrong clock may be the lost primary's, and one fast clock would bar every later promotion. |
| Order jumps by a count | No. Two from one version get the same. |
| A jump notes the highest version that it knew of | No. A restore that is run twice under a fast clock would know of a version above its rival. |
| A jump names the jumps that it knew of | **Chosen.** |

Every commit since 0.4.0 has an epoch whose id names its jump, and a jump's own epoch has no commit. So a point alone tells which history it is of, and whether anything was acknowledged there.
The names go into the ids of a jump's epochs, so no format changes, and older followers still follow. A directory's own earlier try is not named, since it had no commit.

## What it costs

With right clocks too, a promotion that never heard of an earlier one no longer abandons that one's commits. A ship that has one fences the new primary, until an operator runs `restore --force`.
The witness keeps the fencing epoch, so that restore knows of the rival even if the ship has left.

## What is left

- Names have a grain of 2^18 versions. Two jumps that close pass for one, and the higher wins.
- A jump made by 0.4.0, and a follower that runs it, go by the old rule.
- A header has room for one name, the highest. An empty jump that knew of a history with commits above the successor's still fences that successor, but abandons nothing of it.
