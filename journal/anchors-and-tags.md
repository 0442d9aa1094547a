# Anchors and tags

**Problem.** A follower's lag rested on its relay's word that a heartbeat was new, and its restore id on reports that its relay could change.
Any fix must pass relays of 0.4.0, since a hostile relay can claim to be one.

## Lag

All but the chosen option were reasoned, not built.

| Option | Verdict |
|---|---|
| Relays hash their followers' pings into a tree, and the primary signs the root | No. About 120 more bytes a second on each link, and each relay's wait adds to the lag. It does not pass a relay of 0.4.0. |
| A voucher each second | No. 1,200 signatures a second. It dates no later heartbeat, so a link with a round trip of a second is never in step. |
| **A voucher with the primary's uptime, now and then, as a bound on the relay's answers** | Chosen. Signed heartbeats carry the date on from there. |

Every release passes vouchers on, but only in their old layout. So the question is in the top 16 bits of the nonce, where a relay cannot change it, and the uptime takes the note's place.
A primary of 0.4.0 answers without one. That is its signed word that it is old, and the follower then believes its relays as before. So a rolling upgrade keeps every node in step.

## Restore ids

| Option | Verdict |
|---|---|
| The primary checks a signature on each report | No. It must learn each key through the same relay, so the follower would have to check that too. |
| A tag in a new field | No. Below a relay of 0.4.0 the follower must then heed an untagged note, which a liar can send, or miss a real rollback. |
| **A tag in the count of bodies, which every release passes on and none reads** | Chosen. It has 32 bits, and a forger gets one guess for each link that the follower opens. |

A forged note with a high restore id would have stood in the way of every true one. So the first report after a challenge may lower it.

## Costs

- Below a relay, a follower is `in_step` one round trip later after its start or the primary's, and its lag can be 50 ms higher, or 350 with a pace of 30 s.
- About 200 bytes and one signature for each anchor: 24 a second for 1,200 followers without a pace. A report grows by 4 bytes.
- `followers` has format 2.
- A follower of 0.4.0 draws one of the two marks in one start of 32,768, and then gets no note.

## What is left

- A relay can withhold reports, and so keep the note old. No design can make it pass them on.
- It can misstate its followers' rows on the nodes above, and through the list cost each a restore id at a promotion.
- If a relay lies while the primary's steady clock runs over 0.1% fast, or after the follower's clocks stood still, the lag can be too low for the rest of an anchor's 10 minutes.
