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

Encrypted files, and forwarding's times on thin links, were [tried later](#last-the-urgent-slice-lost-packets-and-one-more-walk).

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

## Last: the urgent slice, lost packets, and one more walk

A third reader, who wrote none of it. Verdicts are model-labelled.

### The urgent slice under faults

Two slices under `tidemark followers` returned to a pair over one proxy of 128 kbit/s, with 0.17 and 1.7 MB to fetch and four commits a second. The urgent prefix lay inside the large slice.
Twelve runs drew from: kills of either follower, of their supervisor, of a relay between and of the primary; takeovers; rotations; wider and narrower slices; resets and 15 s of silence; a rate; and budgets.
Readers fetched each whole slice four times a second, and every reply was compared with the commits up to its version.

No reply was wrong, no version went back, no follower took a second snapshot, and `verify` passed on each. The urgent slice showed what it had missed after 14 to 28 s, where its bytes alone need 11.
Two runs ended with the large slice out of budget, as meant. Four things were wrong beside the data. The first three are not peculiar to two slices, and each has a test that failed before its fix.

| What happened | Cause, and fix |
|---|---|
| A paced ship on a thin link said "its source is behind, or slow to send" for 15 to 33 of its first 42 s, on all four links tried with `bench forward`. | A source whose frames waited for the link sent `Waiting` each second, which also means "I am making a body". Only a long frame's parts hid that, and a link's first frames are short. It is now sent only if no data went. One sample in 100 still blamed the source, where about 80 had. |
| After a takeover or a rotation, 8 s were said to be left of 115, and progress leapt to 98%. Once it was 12 days. | A delta that builds on a broken one leaps over the kept part, which passed for speed. Speed now goes by bytes there. And the numbers that a new primary skips counted as work, so an older target now gives `at_least`. |
| A forwarded read through the slice that was being held back took up to 4.4 s. | Its share was 840 bytes a second, and the reply waited until the last data was paid for. Replies may now run 6 KiB ahead. Under a shared `max-rate` the slowest of 24 then took 0.3 s, where it had been 1.1. |
| The large slice spent a shared budget, and the urgent one stopped with it. | That is the rule for regions. With a budget in its own table it stayed in step, so the manual now advises that. |

**A thirteenth run missed the 60 s, with 64.** Its data was right. A rotation broke the urgent delta just before its end, and a takeover broke the next. A delta that builds on a part had no size until its first chunk ended,
and the supervisor ranks one without a size as the largest. So the urgent slice got a sixteenth of the link for 30 s. Ranking such a delta by its follower's stored bytes should mend that, and was not built.

Also not mended: my proxy let a handshake through at once, so the link passed for fast, and a request that came 3 s after the return once waited 18 s. With the benchmark's proxy at a round trip of 20 ms, a first request took 1.8 s against 1.04.
Links of packets met the target at 20, 100 and 700 ms, from 20 s into a transfer. A smaller first window was [tried before](forwarding.md#no-window-where-the-link-paces-itself).

### Requests that miss two round trips and a second

`bench forward --parts sea` on 128 kbit/s and 700 ms, for 420 s a run, with a build that printed each request and each lost packet. The target is 2.4 s.

| Requests | Count | Median | p99 | Slowest | Missed |
|---|---:|---:|---:|---:|---:|
| No loss | 370 | 1.13 | 1.32 | 1.42 | 0 |
| 0.5% loss, and no data was lost during the request or the 2 s before | 1,165 | 1.22 | 1.50 | 1.62 | 0 |
| 0.5% loss, the others | 188 | 1.32 | 3.17 | 3.39 | 8 |

So every miss is a retransmission. In five the request's own packet was lost, and with nothing behind it TCP waits for a timer: 2.6 to 3.4 s. In two, one packet was lost on the way down: 2.5 s. One met three losses.
A filler behind each request might mend the five, at a packet for every request on a metered link, and would leave the rest. It was not built. A tunnel's first request took 2.29 s without loss, and 2.09 to 2.45 with it.

### Second readings

| Change | Reading |
|---|---|
| The masked secret in the list of keys | Sound. Each mask is the signature of a key that is in one list, for a purpose that nothing else signs or checks. With `--new-root` in its script the sold ship also got nothing. A retired key can unmask its own list, and so test guesses at removed slices' names. The docs now say so. |
| The tamper test, with the secret stream alone | As strict, by reading. It still changes, shortens, drops, swaps, repeats and splices messages, and cuts after each. The one case that went swapped pieces apart from their keys, which no longer exist. |
| A token's scans, without sanitizers | Their assertions are the same. But no sanitized test was then sure to fill `PoolShare`'s queue, so `token_share_test.cpp` now does. A transaction's deposit is one atomic number. |

### What shows each part

All were also tried by hand with `redis-cli`, redis-py and `curl`, but for the page, the examples and the relay's forgeries. Paths are under `tests/`.

| Part | Tests, and figures |
|---|---|
| Writes and fresh reads | `server/test_forwarding.py`, `e2e/test_forwarding_faults.py`. Five stock clients count exactly through kills, cuts and takeovers. |
| Relays, rates and times | `fleet/tunnel_test.cpp`, `server/test_forwarded_scans.py`. On a quiet machine forwarding added 0.44 ms, and carried 41,223 commits a second. |
| The urgent slice | `e2e/test_followers.py`, `bench urgent`, and the runs above |
| Why a ship is behind | `fleet/outlook_test.cpp`. In `clients/test_browser.py`: the budget in `why_a_ship_is_behind`, the standby in `a_pair_that_waits`, the killed and the revoked ship in `a_relay_keeps_the_ships`, and the search and the units in `a_phone_and_a_filter`. Progress starts again if the follower restarts. |
| Pins | `server/test_unpin.py`. By hand, 2,000 lookups a second on each of a primary and a follower, beside 15,000 commits, had no error in 20 s. |
| Examples | `clients/test_outbox.py`, `clients/test_postgres_feed.py` |
| The simulator, and the recorded check | `sim/cluster/tunnel_check.cpp`, `sim/rotation_test.cpp`, `history/test_faults.py` |
| Rotation | `e2e/test_operations.py` runs the manual's steps. `e2e/test_rotation.py` has the absent ship and the primary on the retired key; also `test_theft.py` and `test_restore_and_rotation.py`. |
| Encrypted files | `e2e/test_encryption.py`. On a quiet machine they added at most 2.3% on the clock, and 6.7 to 9.7% of processor time. On a busy one, `uniform` and `large-values` added at most 3.7% on the clock, but 12 to 13% of processor time to `verify`. [An earlier series](encrypted-files.md) gave 22%. |
| The way back | `e2e/test_operations.py`: under load, with no link, and for a group |

The [three sentences](#later-three-sentences-and-the-weaker-tests) stay as they are. The first two would need a node to tell apart two cases in which it holds the same bytes. The third needs a new kind of transfer, and concerns only followers that took a thief's version.
