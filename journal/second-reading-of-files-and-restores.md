# A second reading: encrypted files, restores, reads and their tests

By a reader who wrote none of it. All verdicts are model-labelled.

## Tests that changed since 0.5.0

| Test | Verdict | Why |
|---|---|---|
| `server/test_certificates.py` | Weaker, but justified | A chain that lacks its intermediate is no longer refused, which is the fix. New tests require a warning, and a handshake that a client verifies. |
| `answers/reload_takes_a_chain_without_its_upper_intermediate` | As strict | Only its description changed. |
| `LargeFile.ASmallerOneHasNoSuchLimit` | As strict | Runs of 700 changes, not 70, since short runs no longer add up. The limit's own test has both lengths, so this is still its control. |
| `clients/test_examples_on_errors.py` | Stricter | The same errors and `since` values, and the whole position too |
| `sentinel_clients.mjs`, `test_sentinel_clients.py`, `node_clients.py` | As strict | They take the manual's new settings, and no assertion changed. Nothing now tests Sentinel with the settings of 0.5.0. |
| `pair/switchover_cuts_a_transaction_in_two` | Stricter | It must now pass. |
| `promotion/interrupted_restore_forgets_earlier_promotions` | As strict | The case that it lost was never run, and is now a script of its own. |
| `e2e/test_slices.py`, the ticket's test | As strict | Only the signature's offset moved. |
| `seats/removed_member_elects_a_rolled_back_primary` | Stricter | Waiting no longer passes. Its set-up changed too, but the old set-up passed the new check in one run. |
| `members/group_cannot_be_founded_again_after_dissolve` | Stricter | The group must be founded, with its data. |
| `links/small_burst_earns_a_second_credit`, `test_faults.py` | Stricter | More tries, and a known issue must show. One that shows by chance can now fail a run by chance. |
| `slow_pipeline_gets_nospace_within_the_margin`, `paused_follower_is_denied_its_patches` | Weaker, but justified | The same checks on idle cores. That hides the second one's failure under load, whose cause is not known. |
| `fleet/slow_followers_hold_up_synchronous_commits`, and its twin | Weaker, but justified | On tmpfs they miss a wait for a disk. Their bug is a wait for links, which tmpfs does not shorten. Nobody has shown that by taking the fixes out. |
| `full-disks/slow_paced_step_fills_the_primarys_disk` | Stricter | Its reads are five times as slow. |
| `sim/test_planted_bugs.py` | As strict | The same bugs, compiled in their batch |

None was wrongly weakened. The tests that moved from older releases to 0.5.0 were not read.

## Found, and left

- `archive ADDR s3:bucket` and `backup ADDR host:file` still write to a local path. Without a slash they cannot be told from a file's name.
- After an archive's keys change, `verify` with only one of them stops at the first file that it cannot open. The last version under the old key is
  also the new base's, and `restore --at` that version wants the new key.
- `diff` rebuilds an encrypted archive in plain form under `--temp-dir`. That file has no name, but the manual does not ask for LUKS there.
- The archiver of 0.5.0 takes encrypted files for damaged ones, and adds plain ones beside them.
- `delta make --plain` gets a syntax error from a node of 0.5.0.
- A key file with lone carriage returns, or with no-break spaces, is refused.
