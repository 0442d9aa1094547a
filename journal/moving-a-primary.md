# Moving a single primary, now that `promote` is for disasters

## The problem

A planned move used to be: stop the primary, `promote` a follower. `promote` now always takes `--force` and promises nothing, so
a site with one primary had no way to change its machine without a loss. Writing the procedure down showed that a pair does all of it but
the last step: a member's directory refused to run alone, and the only way out was `restore --force`.

| Option | Verdict |
|---|---|
| Stay a group of one | Needs no code. But it syncs more for each commit, and cannot mend its log from followers. |
| `restore --force` on the last member | It jumps, which ends every commit ID and changes the restore id. It also teaches operators that `--force` is routine. |
| Copy both directories, then `restore` | Commits pause for the whole copy: about half an hour for 200 GB at 1 Gbit/s, by arithmetic. |
| Leave the group when started without `--group` | Not built. A lost line of a config file would end a group of one for good. |
| `group dissolve DIR` | Chosen. The only seat applies its entries, saves the revocations, and renames `DIR/member`. No jump, and the IDs stay. |

The rename is the point of no return. The existing `MemberFiles::destroy` removes the marks first, so a crash within it leaves a member
that doubts its files, and that may not dissolve. A test kills the command at one `unlink` or `rename` after another.

## The procedures are the tests

`tests/e2e/test_pair.py` and `test_upgrade.py` read the shell and TOML blocks from `docs/pair.md` and the changelog. That forced one
more command. The old manual said "wait until `status` shows it counting", which no script can follow, and a rolling restart that goes on too soon now
stops the group. So there is `group wait`. It asks both the named member and the primary: for 750 ms the primary still takes a killed run for reachable.

## What running them found

- A founder that waited for its standby could not go back: it had `DIR/member`, and no seat to dissolve. `group dissolve` now calls that off.
- Followers stayed with a replaced primary. See [the note](a-pairs-cut-off-primary.md).
- `token revoke` on a standby failed just after `group wait`, since a standby hears a primary a moment before it learns that it serves.
- I wrote that an upgraded follower confirms nothing to a primary of 0.3.0. Tried, it does. The reason to upgrade the primary first is `promote`.

Still awkward: a survivor that commits alone may remove nobody, since rule 7 only confirms seats. To end a pair whose other machine
is dead, one must start a stand-in for it first.

## Figures

Single runs on four shared cores, so only for their size. `bench catch-up --size-mb 50`, at 15,000 commits a second:

| Members | Commit p50 before the return | Flat out |
|---|---:|---:|
| A pair | 3.5 ms | 200,000/s |
| A pair across 100 ms | 164 ms | 68,000/s |
| Three without etcd | 6.7 ms | 130,000/s |

I expected about 105 ms across 100 ms. My guess, not checked, is that the 64 batches that may be under way are used up early in each round trip, since a
batch is whatever has arrived. A takeover that is ordered at once paused commits for 0.81 s, and 0.91 s across 100 ms. The steps of either upgrade from 0.3.0
that come after commits stop took 1.5 s, with a small database and no real `apt`.
