# Commit IDs across a promotion

`resend_applies_twice` (K14) has two halves. A `CONFLICT` is now remembered with or without `SINCE`. The other is open: an ID without
`SINCE` that is resent to a promoted follower runs again. Nothing below has been tried in code.

A promoted follower has pages and no IDs. It receives the same bytes whether the old primary ran that commit or never saw it, unless the
commit's own keys tell, and a later commit may have overwritten those. So either it is given the IDs, or the client gives `SINCE`.

| Option | What stands against it |
|---|---|
| Answer `UNKNOWN` to every ID without `SINCE` for a while after a jump | Each new commit of such a client fails too, and so does its retry under a new ID. |
| Hand the IDs over when the primary stops cleanly | Passes the script, but a client resends because the primary died. The heir is not known at the stop either. |
| `promote` reads them from the old primary's directory | The same, and it needs that disk. |
| Steps carry their commits' IDs | The only one that covers a crash. At 16 bytes an ID and 15,000 a second that is 1.9 Mbit/s for each follower, where staying in step takes 1.5 now. They must be signed, or a relay could make a later primary drop a commit as done. A follower that caught up by a delta still has a gap. It needs a new fleet protocol and log record. |

A group has the IDs on every member, and is not affected by a takeover.
