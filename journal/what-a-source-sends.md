# What a source sends, and what covers it

A follower trusts only the database's key. This lists each field from a source on which an answer depends. It comes from reading `docs/internals/fleet-protocol.md` against the code that takes each frame.

| Field | Answers that depend on it | Covered by |
|---|---|---|
| A header's point, commit time, page size and most pages | Every read's version and time | Its signature |
| The lineage | `WAITVERSION`, `CHANGES`, restore ids | Its hash in the header |
| A slice's definition | `OUTSIDE` | Its hash in the header |
| Keys, values, stamps, and the births of all pages but the root | Reads, `CHANGES`, `IFUNWRITTEN` after a promotion | The root's hash |
| The root's birth | `CHANGES` did. So did `IFUNWRITTEN` and `WATCH` after a promotion, in a tree of one leaf. | **Nothing, so no answer uses it now.** It is refused if beyond the version. A false one spoils the deltas and slices that this node makes, which their receivers refuse by the hash. |
| An offer's base, floors and chunks | None | The rebuilt root must have the signed hash. |
| Leaf patches | Reads | Their own signature, and the hashes when the leaf is read |
| A heartbeat's version, run, uptime and time | Lag, `in_step`, the budget's month | Its signature |
| **That a `Proof`'s heartbeat is later than the ping, and `waited_ms`** | Lag, `in_step` | **Nothing.** `waited_ms` is cut to the time since the ping, but an old heartbeat passes for a new one. |
| A voucher | When it serves, and its restore id | Its signature and the nonce |
| **The note in a voucher** | Its restore id | **Only the secret** in the reports that it came from, which the follower's relays see |
| Revocations and slices' definitions | Who is fed | Their signatures. A source can withhold them. |
| A pulse's path, state and trouble; link figures; redirects; the list of followers | Status, and whom it calls | Nothing. Each callee must show a token. A promotion inherits the list's versions as notes, which can cost a restore id. |
| A pulse's clones | Its own id, but not its restore id | Nothing |

So no source can make a read wrong. A hostile relay can still mislead the followers below it about their lag, and cost them restore ids. Revoking its token ends both.

## What is left

| Script in `tests/faults/history`, expected to fail | What would mend it | Why it is not built |
|---|---|---|
| `relay_understates_a_followers_lag` | Each relay sends up a hash of its followers' pings, the primary signs that with a heartbeat, and each follower gets its path. | It is a new protocol, and no follower below a relay of 0.4.0 could say `in_step`. |
| | A voucher each second, which every release passes on | 1,200 signatures a second, and 150 more bytes a second on links of 9.6 kbit/s |
| | Never date a heartbeat later than an earlier proof did | A relay that delays from the first proof on passes, and a primary whose clock stood still would leave the fleet out of step. |
| `own_relay_changes_a_followers_restore_id` | The follower tags its progress with a secret that it never sends, and heeds only notes with that tag. | It changes reports, vouchers, `followers` and the list, and relays of 0.4.0 drop the tag. Rows of status would still need [a signature](who-speaks-for-a-follower.md). |
