# Why the source grew

## The problem

One rule for commits was to leave `src/` smaller, and its design named about 4,300 lines that would go. After the rebuild
`src/` was 3,000 lines larger than 0.3.0. The guess was that much had been left standing because somebody else might
still need it. That guess was wrong: a reading of `fleet`, `replica`, `history`, `node`, `status`, nearly all of `group`
and `cli`, and the commit and status paths of `server` found 87 lines, net.

## Where the lines are

Net lines of `src/` from bd0e122 to 8b73bec2. Each commit counts whole under its main subject, so the rows are rough and
the total is exact.

| Work | Lines |
|---|---:|
| Gone: counting followers, proving a promotion complete, shared IDs, `ID` alone, old protocols | -2,054 |
| New: seats and runs, the pair, `takeover`, `group wait`, less the group's old rules | +1,930 |
| **The rule for commits** | **-124** |
| This clean-up | -87 |
| Old disks and restores: one state machine, skipping ahead, holding tokens, abandoned gaps | +874 |
| The policy for room | +911 |
| `compact` | +221 |
| Slow names and dials, etcd, certificates, OpenSSL, commands that outlast a member, honest answers | +1,384 |
| **All** | **+3,179** |

The design counted only what would go, and not what replaces it. It also took most of the survey, the doorway and the
succession for needless. But `promote` and `restore` still ask the fleet, take calls and fetch from the best node. Only
the judgment that nobody is missing went.

## What went

- The command line's allowances for nodes before 0.3.0, in `status` and on an idle connection. `status` now refuses such a
  node in words, and `--json` still works.
- `forget follower` on a primary that is mending its log, which no longer waits for any named follower.
- A copy's list of chunks in two parts, which only members of 0.2.0 needed.
- Copies of small rules: four of "return or catch" (now `attempt`), five dummy results for work that returns nothing, five
  of a label's place or lineage, and three of the most followers that a node tracks.
- Three functions that nothing called. Four searches found no more: cppcheck's `unusedFunction`, symbols that no other
  object needs, names that occur once, and members that no includer of their header names. None found a field that is
  only written, though a common name could hide one.
- Three of the four structs named `Mark` have other names.

## What stayed, and why

| Part | Lines | Reason |
|---|---:|---|
| `list_room` | 100 | The list says whom to dial, so a flood must not empty it: `limits/invented_followers_push_a_real_one_off_the_list`. |
| `clones` | 107 | It is about followers. Two with one id share a note, and one would be told that it was rolled back. |
| `absentees`, `root_list`, the list's news | about 240 | Status lists every follower, with a bound on its lag, across restarts and promotions. |
| `hand_over`, `start_mender`, `roll_call` | 457 | A lone primary's stop, damaged log and replacement. None permits anything on a follower's word. |
| `survey`, `doorway`, `inquiry`, `peer_catch_up`, `rival_probe`, `uplink_rivals`, `proofs` | 951 | They carry the signed versions that forbid, and fetch them. |
| `follower_notes` beside `known_fleet` | 179 | Notes have epochs, are saved every 2 s and stay with those that sign. The list goes to every node in 0.3.0's layout. One file would need a migration and both readers. |
| `id_exchange`, `lost_ids` | 254 | They are no shared IDs. Without them a takeover after damage answers `UNKNOWN` where the manual promises the first answer. |
| `outdated_callers` | 124 | A plain refusal costs an old follower's link more than following did. |
| A pin without `HOLDER` | 5 | `bulk/export_from_the_previous_release_fails` exports from 0.1.0. |
| The list's `as_of`, retired frames, zeroed fields | about 40 | Nodes of 0.3.0 read them. |

These merges were weighed and not built. The gains are estimates.

| Merge | Gain | Why not |
|---|---:|---|
| One codec for the fleet and the group | 50 | One checks ranges for any token holder, and the other spares large commits a copy. A common one needs a policy for each. |
| One background save for the list and the revocations | 10 | One is paced and the other is not, so the shared class is as long as both. |
| A member's copy takes its IDs by `id_exchange` | 100 | IDs would have one way to travel, but `copying` would change its meaning on disk. |
| No marks beside a member's witness | 150 | A vote no longer needs them. But they alone tell a lost end of the entries from a torn write, and an old directory under `--force` or `--trust-disk`. They cost each write a second sync, so they are worth measuring. |
