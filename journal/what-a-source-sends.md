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
| That a `Proof`'s heartbeat is later than the ping, and `waited_ms` | Lag, `in_step` | An anchor, which the primary signs with the follower's nonce |
| A voucher | When it serves, and its restore id | Its signature and the nonce |
| The note in a voucher | Its restore id | The follower's own tag |
| Revocations and slices' definitions | Who is fed | Their signatures. A source can withhold them. |
| A pulse's path, state and trouble; link figures; redirects; the list of followers | Status, and whom it calls | Nothing. Each callee must show a token. A promotion inherits the list's versions as notes, which can cost a restore id. |
| A pulse's clones | Its own id, but not its restore id | Nothing |

So no source can make a read wrong. [Anchors and tags](anchors-and-tags.md) cover the two rows that it could once falsify.
