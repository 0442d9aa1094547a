# What a follower may say

## The problem

`--sync-followers` let any of 16,384 self-named followers confirm a commit, so a promotion had to find and ask them all.
The list of followers had become a proof of completeness, with newcomers, introductions, replaced and carried-over rows,
a closed flag and a second file. 123 of 446 bug notes mention promotion or that option, and two more losses were found
in an hour. Shared IDs had the same shape: 490,000 IDs on every node only moved the point at which a resend applied twice.

The rule now is that a follower's word can forbid, and never permit. This entry is about deleting what that made
needless: about 1,900 lines of `src/`, net, apart from the promotion's own.

## Refusing an old follower slowly

A follower of 0.1.0 or 0.2.0 cannot be changed, and after any refusal it dials again in a second. These are the real
0.2.0's own counts of bytes, both ways, on loopback and without TCP's headers:

| What the source does | Bytes a second |
|---|---:|
| Feeds it, with no commits (before the upgrade) | 907 |
| Refuses each call at once | 1,662 |
| Delays the refusal | Not built. Its greeting times out after 1.5 s, so this could give about 700. |
| Delays the handshake | Not built. It starts another dial every 400 ms while one hangs. |
| Refuses one call, and welcomes the next and holds it idle for 5 minutes | 195 over a whole cycle |

The first guess was the delayed refusal, until the old source code showed the timeout. The held link gets a six-byte
pulse each second, with no heartbeat, so the follower says `offline`. The pulse says that its source is in step, since
one that is cut off makes the follower try its other addresses every few seconds. The prompt refusal comes first so that
the reason is in its log at once. The pulse of 0.2.0 can carry words, but its status drops them while it is offline, so
they are in the log alone.

## What stayed, and why

- **The layout of frames and of `fleet`.** Followers of 0.3.0 parse them. A fourth protocol would have brought back the
  two-layout code that was being deleted, so a few fields are sent as zeros, and four kinds of frame are ignored. A
  source of 0.3.0 holds data back until its batches of IDs are acknowledged, so they still are.
- **The hand-over.** A stopping primary asked for confirmations to learn quickly who had its last version. The same field
  of the pulse now asks for ordinary reports at once.
- **Two files, not one.** `followers` is the engine's evidence for vouchers, and exists only on a primary. `fleet` is on
  every node. `fleet.ids` was a spare copy of part of `fleet`, for the proof. Without it, a primary that loses `fleet`
  lists only the followers in its notes, until the others call.
- **The choice of whom a full list drops.** Dropping from the largest bucket with one pass for each report is 80 lines
  shorter, but a flood would then cost a pass over 16,384 rows for each of its own.
- **The news in the pulse** of when all were last heard. Without it a promoted primary would show a lag of months for a
  ship that was in step a minute ago.

A rebuilt machine no longer replaces its old row by name and address, since a name proves nothing. The row stays absent
until an operator forgets it, as it already did in status.

## A wrong guess

A fenced primary used to leave its list untouched, which looked like part of the proof, and went. But its new edition
then outranked its followers' fuller lists, so `restore` did not dial a follower that only they knew. The survey now
joins the lists that it is sent, which also covers a primary that is not fenced yet.

## `ID` without `SINCE`

The server, and the library's signature, refuse it. The log never recorded `SINCE`, so old logs replay as they did. The
importer's one use, taking up the IDs of a killed run, now names the current version. The benchmark encodes its requests
ahead, so it names a version two million commits back.
