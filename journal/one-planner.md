# One planner, and one budget

## The problem

A source had sixteen ways to send pages. No one place chose among them: `Feed::send_next`, `StepPicker`, `Spools::weighs`, `obtain` and `begin`, `CopyFeed::begin` and
`Copier::awaits` each tested flags and acted in the same breath. So no rule could be tested without a whole fleet, and each bug had added an exception. Six kinds of kept bytes each had
a limit, and nothing made [their sum](a-relays-memory.md) fit. The rules themselves must change for [a crowd on scattered bases](encoding-for-a-crowd.md). This step moved them, and changed none.

## The design

| Part | Where | What it does |
|---|---|---|
| `plan(FollowerState, Catalog)` | `fleet/plan/plan.cpp` | Tries the routes in order, and returns an action with its reason. It changes nothing. What it settles for later comes back in `Plan::settled`. |
| `choose_supply`, `plan_copy`, `plan_ahead` | `fleet/plan/supply.cpp` | Whether a body is stored, copied or encoded, and from which floor. A follower, a relay's request and a hello share it. |
| `CostModel` | `fleet/plan/costs.h` | The numbers for link, processor, disk and sharing. None follows `report_interval` now. |
| `Feed` | `fleet/source/feed.cpp` | Flow control, and carrying out. Its states are `Idle`, `Opening`, `Following`, `Sending` and `SetAside`. |
| `Spools::catalog`, `carry_out` | `fleet/source/spools.cpp` | The facts about bodies, and what a plan asks of them |
| `CacheBudget`, `Charge` | `fleet/source/cache_budget.cpp` | One amount of memory and one of disk, and who has what |

What takes time to learn, such as a survey or a follower's prints, is an action too. The feed does it and asks again.

| Option | Verdict |
|---|---|
| A catalog of plain values only | Tried for one fact, whether the follower reads its disk. That takes a lock of the store, and the traces of 18 seeds in 60 differed until it was asked only when needed. So dear facts are functions. |
| An interface of virtual queries | Not built. It takes a third line for each of 14 facts, and a fake in the tests. |
| Send the reason up the tree | Not built. 0.5.0 ends a link at an unknown field. Each source shows its own followers' reasons, and the `status` command of 0.5.0 reads past the new one. |

## The routes, and where each went

| Route | Chosen in | Reason | Kept in |
|---|---|---|---|
| Live, paced, slice and relayed steps | `why_next_step_will_do` | `recent_steps`, `source_has_only_steps` | `KeptSteps` |
| Old and filed steps | `prefers_old_steps` | `steps_cost_less` | `KeptSteps`, `StepRoom`; read by `OldSteps` |
| Steps in pieces | `goes_in_pieces` | As the step's | A body, by `Spools::body_of` |
| Blind steps | `why_next_step_will_do`. **`PatchSender` still says whether patches go.** | `blind_steps` | `KeptPatches` |
| Bridges over gaps | `bridge` | `gap_in_steps` | A body. `StepBridge` makes a step of a short one. |
| Spooled and unspooled bodies | `new_body`, `find_stored`, `choose_encoding`. **`Spools::target_for` still picks among held targets.** | `no_steps`, `delta_costs_less`, `no_common_version` | A body |
| Deltas with prints | `compare_values` | `comparing_values` | `ValueQuery` |
| Resumed; resumed toward a newer target | `resume`; `build_on_part` | `resumed`; `rest_of_body` | A body; `EndedTargets` |
| Copies through relays | `wants_a_copy`, `awaits_copy`, `plan_copy` | `awaiting_copy`, `passed_on` | A body |
| A follower's repair | `open` | `repair` | A body |
| Steps that a relay only passes on | **Still `Feed::pass_steps`** | | `KeptSteps` |
| A member's refill, a primary's repairs, backups and delta files | Not touched | | |

## How I knew that the rules were the same

The simulator repeats itself, so the old and new programs can be compared line by line. Each lock is a chance to lose one's turn, and the new code takes other locks, so I took `maybe_preempt` out of
`tests/sim/cluster/lock_hooks.cpp` in both. Then 100 seeds of `cluster`, 60 of `slices` and 40 of `ships` gave identical traces. The same check suits any later change that should alter nothing.

In the standard case, one run each, with the budget too:

| | Snapshot, bytes | One delta, bytes | All of the return, MB |
|---|---:|---:|---:|
| 0.5.0 | 155,625,845 | 17,419,986 | 18.58 |
| Now | 155,625,843 | 17,418,396 | 18.21 |

## The budget

This step does change behaviour. Steps and patches now give way to chunks, prints and edits. A primary has 256 MiB, with the old limits as each use's most. A relay has half its cache, from 48 to 160 MiB, where its
chunks alone could take 192.

It does **not** end `relay-memory`. These are single runs of that script with no cap, on a very busy machine. The kernel kills at 110 to 122.

| | The relay's peak beside its cache, MiB |
|---|---:|
| Before | 159 |
| One budget | 143. Under the cap it was still killed. |
| Also, a new long delta ends at a target that is already held, once old pages take a quarter of the budget. Not kept. | 138 |

By [the earlier profile](a-relays-memory.md), the rest is the old pages of targets and the relay's own late body. Neither is in the budget.

## A second reading (model-labelled)

By a tester who wrote none of this.

| Changed test | Verdict |
|---|---|
| `spool_test` | As strict. Twice the old setting gives chunks the same memory, and no limit moved. |
| `slow_paced_step_fills_the_primarys_disk` | Stricter. It does not check that the ship gets in step afterwards. In one run it did, in 2 s. |
| The simulator's settings | The same checks, and the same memory for chunks, prints and edits. But the budget is always 128 chunks, where a small relay has 48. With 16 to 48, 380 new seeds passed. |

Thirty ships with a slice each, at 250 kB/s, loaded from a relay with a cache of 64 MiB and no room for spools. In one run each, the last took 44 s, against 41 s on 0.5.0. The relay's peak was 93 MiB, against 142.

These come from reading, and no run showed harm:

- **Two limits rose.** At the default cache a relay may keep 96 MiB of patches, where it had 48. A primary's chunks and prints grow with a cache of over 2 GiB: at 4,000 MiB they may take about twice as much as before.
- **A survey that is stopped passes for one of a tree that cannot be read.** Old steps then count as cheaper than a delta, and large values go without patches. It takes a version that must go during one part.

## Size

I expected the extraction to be about even. It was not: facts that had been read in place must now be declared, gathered and tested.

| | Lines in `src/fleet` |
|---|---:|
| 0.5.0 | 19,477 |
| Without the code for old releases | 19,301 |
| The planner. `StepPicker` and the choices of four classes went. | +512 |
| The budget. Six accounts, `Crowd`, a second weighing and six copies of a hold went. | +29 |

So `fleet` grew. By reading, I found no route that could go with the rules unchanged. `Feed` has 26 fields and seven times, and the rest moved to `FollowerState`.

**Steps and bodies are still two kinds of transfer.** `Transfer` describes every body, but a step is a frame in `KeptSteps`. Making each filed run of steps a body would take a file for each chain, of which slices have thousands.
Replacing `StepBridge` by a stored body saves about 55 lines, and leaves a gap that ends the keeping of older steps. I built neither.

## Next steps

Change a rule's rows in `tests/fleet/plan_test.cpp` first. The savings are guesses from the sizes of the functions.

1. **Queue a relay's request.** In `plan_copy`, delete the line that turns `kAwaitTurn` into `kGiveUp`, and lengthen `patience_for_copy`. With a larger `most_extra` for data that outgrows the cache, that is the small rival of the next item.
2. **Relays encode for their own ships.** `wants_a_copy` becomes true only for a snapshot. `has_a_turn` gives a relay one long body, and `tree/placement.cpp` needs to know which relays are ready. Run it against item 1. If it wins, delete:
   - Crowds: `join_crowd`, `plan_ahead`, `crowds_base`, `Spools::expect`, `callers_`, `readers_due`, `Source::expect_body`. About 130 lines.
   - Shared floors: `floor_costs.*`, `weigh_sharing`, `floors_to_share`, `nearby_floors`, `Roster::versions`. About 230, and `DeltaProfile`.
   - Shared rests: `shared_part`, `widened`, `serves_the_rest`, `Need::rest`. About 80. A relay of 0.5.0 still asks with `CopyRequest::rest`, and encodes for itself after a `CopyEnd`.
3. **Blind deltas** replace backlogs of blind steps: the second half of `why_next_step_will_do`, `PatchSender::covers`, and most of `hold_back`. If `StepSpeed` then decides nothing, delete it and `as_measured`. About 150.
4. **Never resume a body that cannot finish.** `Catalog::resumable` is true for a copy that has been cut. Have it say whether the last chunk will come, and let `resume` fall through to `build_on_part`.
5. **Judge a source by what it delivers.** The follower decides that, in `tree/source_choice.cpp`. `Flow::underfed` and the reasons `awaiting_copy` and `awaiting_encoder` say when the source is the limit. Sending them takes a new kind of frame.
6. **A short absence must not cost more than a longer one.** `steps_plainly_do` accepts steps by their pages and by the link's time, and never compares bytes. Suspect it first.
7. **One kind of transfer.** Let a chain's entry hold a body in place of a frame. Then `step_bridge.*`, `gaps_`, `late_`, `keep_bridges`, `bridges_until` and `Backlog::bridged` can go. About 150.
8. **Finish the budget.** Count a target's old pages and a relay's own inbox in it. If chunks may always go to the disk, the lanes can go: `chunk_memory.h`, `choose_overtakers`, `clear_fast_lane`, `Body::evict`. About 170.
9. **A member's refill** needs `Feed::send_piece` and `BodyReader` apart from a follower's hello. Move `Sending`, `unapplied_` and `Flow` into a class of their own.
10. `pace-forgotten`: `Feed::join_chain` lifts the pace at each Ask. Keep the last turn by the follower's id.
