# Caveats and contradictions

The manual of 0.2.0 contradicted itself in 15 places (Z), and took back part of a promise in 44 (W). This is what became of each, found by
reading the manual against the code and the README's known issues. A name in backticks is a file in `bugs/`, unless it ends in `.md`.

## Contradictions

| Id | About | Settled |
|---|---|---|
| Z1 | Whether a group's primary has synced what it acknowledges | It has: `commit_missing_from_the_primarys_log`. |
| Z2 | Whether a restore id comes again, and why it changes | It never comes again: `restore_id_comes_again`. A copied witness or a lying relay looks like a rollback, and the guarantees now say so. |
| Z3 | Whether damage costs a snapshot | A page costs none. The history page meant a store with no sound header, and now says so. |
| Z4 | What a node on an old disk does | A slip. "Caught up" is now defined, since waiting for a silent primary would break P5. A primary that mends its log has lost nothing. |
| Z5 | Whether a rollback is reported after a promotion | The product changed: a promoted primary [vouches from the list](bugs/promotion_hides_a_rollback.md). It still misses a follower that is rolled back between the promotion and its first report. |
| Z6 | Whether `--sync-followers` loses nothing | A slip: nothing with the primary's own disk. |
| Z7 | Whether a source is trusted | Not for data. Its reports are, which needs a key for each follower to change: `lying_relay_confirms_commits`, open. |
| Z8 | Which paths need no password | A slip. Both pages name `/primaryz`. |
| Z9 | Whether the wait for followers has a limit | None for a commit that was made. `TIMEOUT` refuses a new one, which bounds memory. |
| Z10 | Which IDs are remembered | Conflicts are, without `SINCE` too. Sparse IDs still count twice, so the guarantees and the header refer to the protocol's rule. |
| Z11 | When `ABANDONED` is said | Also of a skipped version, which is on no history either. All three pages say so. |
| Z12 | What a primary without a majority says | `LOADING` to reads and `READONLY` to commits, on both pages. |
| Z13 | Whether a restarted old primary takes doomed commits | None with `--sync-followers`, or if it can be reached. Cut off and without, it cannot know: `cut_off_primary_acknowledges`. The changelog's line is corrected. |
| Z14 | Whether files in `DIR` may be deleted | A slip. Those in `DIR/abandoned` may. |
| Z15 | Which bodies are logged | A slip. The history page names the delta in memory. |

## Caveats

| Id | About | Now |
|---|---|---|
| W1 | The disk must keep what it synced | Stays: nothing can be built on less. |
| W2 | A damaged tail after a power loss | Removed, as the witness is exact: `bad_sector_after_power_loss`. The primary is fenced until a holder calls. |
| W3 | Lost disks | Stays: no copy is left. |
| W4 | A restore or forced promotion abandons commits | Stays: the operator asks for it. |
| W5 | A replaced primary's doomed commits | Removed with `--sync-followers`, and the 15 minutes are gone: `replaced_primary_acknowledges`. Stays for one that is cut off, and for followers of 0.2.0; both are known issues. |
| W6 | Followers that a promotion overlooks | Every listed one must answer: `who-must-answer.md`. Stays for a newcomer that nobody heard of, a known issue. One with no address makes it refuse. |
| W7 | A lying relay | Stays, as a known issue. For invented followers see `a-full-list.md`. |
| W8 | Commits wait for followers | Stays: it is what the option means, and a newcomer that counted at once could be overlooked. |
| W9 | A machine that was rolled back | Removed for copied files: `follower_machine_put_back`, `primary_machine_put_back`. Stays for a volume's snapshot: `volume_rolled_back`. |
| W10 | The limits of the primary's notes | Stays, but matters only for W9's rest. See Z5. |
| W11 | The witness trails | Removed: `a-durable-witness.md`. |
| W12 | A restore id repeats | Removed: `restore_id_comes_again`. |
| W13 | A new restore id that nobody asked for | Stays: it is how going back is reported. |
| W14 | Abandoned versions are shown until the jump is heard of | Narrowed to before the follower or its relay has heard: `relay_leads_into_abandoned_versions`, a known issue. |
| W15 | Nodes differ | Stays: followers may lag. |
| W16 | Time that no clock counted | Narrowed to all clocks stopped: `follower_whose_clocks_stopped_understates_its_lag`, a known issue. |
| W17 | Pins end early | Removed for the default budget: `pins-that-last.md`. Stays for a restart, `--pin-mb` and a short disk; the last two are a known issue. |
| W18 | Resends without `SINCE` | Removed for conflicts, and for recent IDs across a jump or damage: `ids-across-a-promotion.md`. Stays for forgotten IDs, a known issue, and for `SET`, `MSET` and `DEL`. |
| W19 | A lost reply leaves the outcome open | Stays: the ID is the remedy. |
| W20 | A refused delta is first asked for again | Stays: the second failure brings the snapshot, and a diverged follower may have the only copy. |
| W21 | A killed former primary | It now fences the other, unless the fork is within its last seal: `former_primary_stays_diverged`. The snapshot stays, and loses nothing. |
| W22 | Staged pages and a long delta's disk | Stays: they are never shown, and let it resume. |
| W23 | A follower without room | It now takes a version that fits: `full_follower_cannot_take_the_delete`. The rest stays, since it may lag. |
| W24 | A page that cannot be mended | Narrowed: `large_values_never_mended`, `top_page_never_mended`. Stays if no node has it: `lost_page_holds_back_followers`, a known issue. |
| W25 | A primary with a damaged log, headers or witness | Two bad headers are removed: `both_headers_damaged`. The rest stays, since serving could be wrong. |
| W26 | A follower needs a link after a loss | Stays: it would otherwise go back unreported. A relay or a delta file now does for a lost log. |
| W27 | Overwrites fill a disk for good | Removed: `one-room.md`. A start on a full btrfs or ZFS stays, since any write there needs room. |
| W28 | A failed sync or a replaced file | Stays: the disk's content is unknown. |
| W29 | Encoding and checkpoints hold up commits | Removed for encoding: `returning_follower_holds_up_commits`, `ships_that_hold_versions_hold_up_commits`. Commits still slow down for a checkpoint on a slow disk, which bounds memory. |
| W30 | Scale, the soak, and memory outside the caps | The sizes that were run stay as they were, and a large commit's copies are a known issue. The guarantees say what was soaked. |
| W31 | A group's primary has not synced | Removed. See Z1. |
| W32 | A member that was rolled back | Narrowed by etcd's record: `a-member-that-was-rolled-back.md`. The rest is a known issue. |
| W33 | Stale reads with a stopped clock | Removed after `ROLE`: `stale_read_after_a_stopped_clock`. Other connections may lag, as on a standby. |
| W34 | etcd is down, or a standby is slow | Stays: it costs availability, and no commit. |
| W35 | Revocations that a node has not heard of | Backups, the state directory and the fleet now supply them: `revoked_token_after_restore`. Stays for a cut-off relay, and a restore that reaches no node, a known issue. |
| W36 | Passwords | Guesses are slowed, and logins end: `password-guesses.md`, `login_outlasts_its_password`. Trusting loopback and optional TLS stay, as defaults. |
| W37 | Secrets on disk | One record's text no longer enters a dictionary: `text-in-dictionaries.md`. Shared text is a known issue. Encryption and a new key would be features. |
| W38 | The abandoned file | The omitted delete is a known issue: `abandoned_file_omits_a_delete`. An import overwrites by design. |
| W39 | `--accept-damage`, a cut log and the clock | Stays: the operator asks for the first two, and a slow clock is refused. |
| W40 | Clones that take turns | Removed if their names differ: `clone_answers_for_its_twin`. Namesakes are a known issue. |
| W41 | An import is many commits; needless deletes in `CHANGES` | Stays: neither gives a wrong state. |
| W42 | The library | It has a witness: `library-witness.md`. A held `View` still keeps its pages, as it promises. |
| W43 | Upgrades go one way | Stays. A command that refuses no longer converts anything: `refused_promote_converts_a_witness`. |
| W44 | A stop gives up after 5 s; no automatic successor | Stays: `promote` then refuses to lose those commits, and a group takes over by itself. |
