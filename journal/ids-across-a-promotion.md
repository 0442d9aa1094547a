# Commit IDs across a promotion

A promoted follower had pages and no IDs, so an ID without `SINCE` that was resent to it ran again. So did one resent after a
restore, or after damage to `ids.*` or the log.

| Option | Verdict |
|---|---|
| Answer `UNKNOWN` to every ID without `SINCE` for a while after a jump | No. Each new commit of such a client fails too, and so does its retry under a new ID. |
| Hand the IDs over when the primary stops cleanly, or read them from its directory | No. A client resends because the primary died. |
| Keep them in the tree, under hidden keys | No. Followers of older releases would show those keys, and a conflict takes no version. |
| Steps carry every ID | No. That is 1.9 Mbit/s for each follower at 15,000 commits/s, where staying in step takes 1.5, and 230 MB of its memory. |
| **A signed stream beside the steps, of only the IDs that lack `SINCE`, and only the newest 8 MiB** | Chosen |

Two things made it affordable. An ID with `SINCE` need not travel, since `UNKNOWN` is a safe answer, so clients that follow the manual
pay nothing. And the commits that are resent after a promotion are the last before the primary went, so half a million IDs do: 33 s at
the full rate, and an hour or more at a few a second, where each batch has one ID and 110 bytes.

## How they travel

- The primary signs them at each seal, in batches of up to 128, and syncs them before it ships that version. A relay could otherwise make a later primary drop a commit as done.
- A source sends them ahead of the step or body that has their versions, and a follower syncs them before it shows that version. So
  the last version before a crash has its IDs, which a stream that merely followed the steps would lack.
- Sending a returning follower its whole backlog first would hold its delta up for two hours on a link of 9.6 kbit/s. A fixed 64 KiB for each step, the first try, still starved it.
  Now IDs are acknowledged, and only what the link carries in a second is in flight. Each batch names the one before, and the follower asks for the gaps, newest first, for a quarter of the time.
- A paced or narrow link gets 512 bytes a second, and a capped one an eighth of its cap. `promote` asks for them after its catch-up, if it needs one.
- A backup carries them after its end mark, where older releases do not look.

A primary takes from its file, at each start, those whose epoch and version are in its history. That one rule covers a promotion, a restore,
a mended log and a damaged `ids.*`. An ID that arrived without its version is left out, so its commit runs again, as it must.

The log does not record which IDs had a `SINCE`. After a crash the primary shares the last 131,072 of its replay, which covers those that no seal had reached.

## What has no fix

Take two histories. In one, ID X commits `PUT k v`, a later commit overwrites `k`, and X leaves every node's memory and disk. In the other,
another ID commits the same `PUT`, and X was never sent. The nodes hold the same bytes in both. X then arrives, and must be ignored in the first and run in the second.
Any bound on the IDs kept, and any loss of them, allows both. Only the client knows, and `SINCE` is how it tells.
`resend_of_a_forgotten_id_applies_twice` shows it.

Two cases in which another copy may exist are left. A restore from a backup drops the directory's own older IDs, beyond the shared ones. And an heir
that needs no catch-up does not ask its peers for IDs that its link had no room for.
