# Rotation and forwarding, checked by a second reader

A reader who wrote neither tried both on real processes, against the manual. All findings and verdicts are model-labelled.

## What was wrong

Each has a test that failed before its fix.

| Kind | What happened | Cause, and fix |
|---|---|---|
| **Wrong answer** | On a slice, `KEYS *` and `SCAN 0` give `OUTSIDE`. After a write on that connection they gave the slice's keys, as if those were all. | The primary took the slice for a user's keys, which a pattern skips. It now answers `NOPERM`, also to `LATEST KEYS *`. |
| **Never ends** | redis-py's `scan_iter` with an `INCR` of each of 1,000 keys was stopped after 5,001. It had raised the first key 178 times, and the last never. | Each node had its own cursors, and an unknown one starts again. The follower now keeps them all, and sends the primary the key. |
| **Lost records** | After `--abandon`, a follower saved nothing if its history and the primary's shared an epoch. A forgery does that, and so does a primary that is resumed from an image, whose follower may have the only copy. | The lineages showed no fork. It now saves each record of that epoch that differs. |
| **Stall** | A follower with an overruled version that called while the primary was starting got nothing more on that link. The manual's restart leads straight to that. | The source had no version yet to hold the base against, and never looked again. It now refuses such a caller until it has one. |
| **Stall** | After `--abandon`, a connection whose write lay above the primary's version got `TIMEOUT` for every read, even after new writes. | Nothing abandons a higher version. That read now closes the connection. |
| **Harm** | `--abandon` on a primary that was fenced as an old copy said "Restart it". The fence stayed, and `restore` could no longer fetch the followers' later commits. | It is refused unless it would lift the fence. |
| Bad error | `--without` on a pair that had lost its standby said "this node has restarted; run the command again", for good. | It asked the same member twice. It now says to take over first. |
| Manual | A group could not go back to 0.5.0 as written: the restore needs `--force` and `--peers`. | Rewritten, and tested for a pair and for three. The follower keeps its restore id. |

Two other ways to mend the cursors were not built. Sending each call to the node that issued its cursor would let a connection's version go back.
Having the primary's cursors travel beside its replies would change the head of every run.

## A lower version under a higher restore id

P3 allows that, but it named only restores, promotions and rollbacks as causes, and the table of losses lacked `--abandon`. Both now name it.
A primary that had been replaced by a promotion was made the true one in this way. Its follower went from version 1,799,600,798,471,227 to 4,087,006, and saved all three puts and the deletion.
A pin of the higher version read the same after 30 rewrites of every key.

These remain, and `docs/internals/keys.md` lists the first two:

- `WAITVERSION` for an abandoned version above the primary's says `TIMEOUT`, and not `ABANDONED`.
- The overruled primary, if it was killed, stays `LOADING` as a follower. It keeps its data, and writes no file of what only it has.
- The command does not say which followers will give up what. It treats a fence from a true promotion as it does a thief's.

## What held

| Tried | Result |
|---|---|
| 64 kills of the primary, a standby or the command, just after each step's line in the log; alone, in a pair and in a group of three; with a slice's follower that forwarded conditional commits through a relay | Every member ended on one key. No commit was lost or doubled, no read missed its write, and no follower took a snapshot or a restore id, nor did one that was away throughout. |
| 39,316 pipelined commits and transactions through resets, cuts, freezes, kills and rotations | None of 10,457 `OFFLINE` had happened. Of 1,579 `TIMEOUT`, 570 had, each once, whole and in its connection's order. |
| Prefixes with 0xff, a zero byte, a line break and 1,024 bytes; ranges one byte too wide; each of Redis's writes that tells of a key outside the slice | Refused exactly |
| A token that is reloaded with more, other or no prefixes, under an open connection | In force within 1.5 s |
| A backup from before two rotations, on a new machine | With the old key it is fenced when a follower calls, and serves until then. With the present one it goes on. |
| A relay of 0.5.0 through a forced rotation and its upgrade; a slice's follower with a token that writes, taken back to 0.5.0 | No snapshot. That follower answers `READONLY`. |

A forwarded request of 60 MB is in the follower's memory three times: 199 MB at the peak, against 143 on a primary. Twelve at once took the follower to 517 MB with 256 MB of buffers,
and a primary that took them itself to 570. That is the known issue `large-commit-memory`. Moving the request into its channel would save one copy.

Not tried: encrypted files, and forwarding's times on thin links.

## Changed tests

| Change | As strict as before? |
|---|---|
| `key recover` writes a new file | Yes. Commands no longer write over a key, and the promotion still needs what it wrote. |
| A retired clone may answer `FENCED` | Yes. It takes a clone, and that reason. |
| 50 empty versions for each rotation of a group | **No**, in a fifth of the seeds. The count of versions no longer shows a commit that took two. The check that each commit has one acknowledged version stays, and so does the counter. Counting the runs that lead would be exact. |
| Ships whose slice was forgotten are wiped | **No.** Any rotation in a run with a jump excuses it, even if the ship's version bears the current key and so should bring the slice back. It is rare: 300 seeds passed without that excuse. |
| The forgery is in every leaf | It covers less: a delta that happens to mend all is a stated limit. |
| The forgery's check for a file was dropped | **No**: that hid the lost records above. It is back, and reads the file. |
| `Standing`'s table | Yes. It only gained rows. |
| `kill_members` waits for a handover | Yes, with the same draws and checks. Without etcd, a primary that stops cleanly no longer returns during the election. |
| `test_examples_on_errors` | Stricter: it checks the epoch, the whole request and `ABANDONED`. |
| `paused_benchmark_says_the_ships_lagged` | Stricter: it needs a verdict. The paused process is still the one that judges. |
| `import_stops_commits` on tmpfs | Yes. 0.5.0 fails it, with 5 and 8 of 1,000 commits a second, and now there are 999. |
| The confirmation that ends a group's hold | Sound. The doubt ends earlier, but only after the operator's word, and a failure leaves the next hold standing. |
| A founder's hold in the log's start | Sound, by reading. A confirmation follows it in the log, and so finds it. |

Two tests changed here, and need a reader of their own. `LATEST KEYS *` on a slice must now be refused. And `PauseCommitsForUnderASecond` failed at 1.04 s, of which the pair's pause
was 96 ms: the region's clients rest for up to 2 s at random. It now sends a commit before each step, and all must be made within the second. The longest of 72 rotations took 182 ms.

## Later: three sentences, and the weaker tests

| The sentence | What was tried | Now |
|---|---|---|
| Tokens and slices stay valid, also after a restore from before a rotation | Ships from before the backup, after it, and after the rotation; either key; and none, one or all calling before the next rotation. What the earlier list carried always lasted. With no caller, later tokens ended, and the old key's rotation displaced the true one. | The command waits for a follower. A token or slice that no returned node knows cannot be told from a thief's, and still ends. |
| A retired key never comes back unnoticed | An old backup and its key on a new machine serve until a follower calls. | No design can do better: with no contact, that machine has the same bytes as if nobody had rotated, and must then serve. `restore` now warns, and its commits are kept. |
| No follower takes a snapshot | Under `--abandon`, only those that took an overruled version do. | A thief can replace every record, and then nothing less will do. For a small theft, [the snapshot after a restore](after-a-restore.md) could leave out what was kept. That is not built, since the source drops such a base, and a forged tree's answer must not be shared. |

| Test | Reading, model-labelled |
|---|---|
| 50 empty versions for a rotation | Now exactly the number that members tried. Counting the runs that lead was not exact: a test and seed 7 had more, most likely from a try that failed in doubt and was repeated. |
| Ships with a lost slice | Wiped only if nothing but a retired key vouches for their slice. |
| The forgery | In every leaf, and now also in one. That one may be mended by chance, but only without a snapshot. |
| `PauseCommitsForUnderASecond` | Weaker than before, since it stopped looking when the command ended. It now commits for two seconds. |
| `LATEST KEYS *` on a slice | Sound. The same test has a pattern inside the slice, which must be answered. |
