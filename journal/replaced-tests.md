# Replaced tests

A second reader, who had written none of these changes, compared each with its earlier form. An earlier review is in
[the history checker](history-checker.md#commits-in-flight-when-their-ids-are-lost).

## Weaker, and made strict again

| Test | What was lost | Now |
|---|---|---|
| The simulator's `split_twice` (3b8dffb) | A seed's first double split ran without etcd, and few seeds have a second. So the old fault had nearly gone. | It is back as it was, and the split without etcd is a step of its own: 60 and 69 of them in 240 seeds, which pass. All 7 planted bugs are found. |
| The import after lost IDs (c3f9ff2) | Expecting the empty version is right, but that version hides the bug: the test passed without `usable_since`. | `bulk/import_into_a_primary_that_refuses_since` uses a primary of 0.2.0, and fails without it. |
| `full_follower_does_not_fence_a_primary_that_lost_commits` (35e423d) | Accepting a mended primary is right, and it still fails on 0.2.0. But a copied witness now fences by itself, so it passed without the header in the Hello. | `promotion/full_follower_fences_a_rolled_back_volume` fails without that header, and on 0.2.0. |

Other scripts that put back a copy of a state directory may pass for that same reason. They were not tried without their guards.

## As strict

| Test | The old form | The new form |
|---|---|---|
| `former_primary_stays_diverged` (5255476, abfd3bc, cc45801) | Impossible: its set-up ends in `FENCED`. The count of copies that it now deletes is the other machine's. | Fails on 0.2.0. |
| `interrupted_restore_forks_a_member` (17152d0) | Raced the restore, and still passes on a quiet machine. Only priorities changed. | Fails on 0.2.0. |
| `stopped_primary_restarts_with_sync` | None. | Fails without `outlived_new_id_` in `review_list`. |
| `test_guesses.py` | Wanted refusals, which would lock out honest clients. | 9 of 10 fail on 0.2.0. |
| `ABriefHoldEndsALoneTransferOnlyIfItLasts` | Impossible: the default budget no longer ends a backup. | Fails with `kBrief` at 0. |
| `ThatOnlyStagedPagesUseIsKeptWithThem` | Impossible: a dictionary needs leaves that differ. | Fails if staging does not load its dictionaries. |
| `KeepsPinsAndBackupsWithinTheBudget`, and the checker's rule for pins | Let a granted pin end early. | The same bound, and one excuse less (read only). |
| `live_damage` | Spared new pages. | Spares none (read only). |
| `roll_back`, and the golden files' `lay_out` | Left a newer attribute on an old witness, as no snapshot does. | No assertion changed (read only). |

The testers' 213 scripts and rigs were compared with their copies in `tests/faults` by syntax tree, and the C files by text. Beyond the scripts above, code was only moved or
added to: no limit, timing, workload or seed differs.
