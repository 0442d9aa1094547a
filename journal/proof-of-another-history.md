# Proof of another history is state

## The problem

A signed header that a primary lacks was passed on once, and a jump was known only to nodes whose data had it. So a relay without
a link dropped the proof, and between `promote` and the new primary's start nobody could stop the old one.

## What is kept

A follower's file `proofs` has the latest jump that it has heard of, with its lineage, and the furthest foreign header that its own
followers showed while it had no primary. It takes no version that the jump abandons, so it confirms none.

| How a jump travels | Instead of |
|---|---|
| To a relay, as the base of an Inquiry | A new frame, and so a new protocol. Release 0.2.0 takes such a base as evidence, and still fences the old primary. |
| Down the tree, as an Answer with serial 0 | The same. No Ask has that serial, so older nodes take no data for it. |
| To a follower without an address, in the Refusal that ends its call | Nothing else reaches it. |

The price is that a promotion cannot be called off. Letting `promote` take it back would need every told node to answer again, and
a node that missed that would fence the primary at any later time.

A promoted primary used to dial the old one less often with each 15 minutes. It now stays at 0.4 s, which is 2.5 dials a second for each address
until `forget old-primary`.

## Histories that cannot be told apart

For a primary that is cut off: (1) all its followers are away; (2) one of them has been promoted. It hears the same silence, and
P7 says that it goes on. With `--sync-followers` it acknowledges nothing, since an unforced promotion has told every follower that
counts. Without it only a lease would do, which gives up P7.

For a relay, before anyone has heard of a restore: (1) the primary is down, and a relay has later versions; (2) the primary has been restored. The relay and
its follower hold the same bytes and exchange the same frames. In the first, followers must get what the relay has.

A relay that says "these N followers hold it" sends the same bytes whether they do or not. Signed confirmations would not help
while followers share a token, since the relay holds that token too. It would take a key for each follower, issued by the primary.

[A promotion that loses nothing](promotion-without-loss.md) has one more such case.
