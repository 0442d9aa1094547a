# Who speaks for a follower

**Problem.** Any token's holder could report for any follower, and so falsify its row and change its restore id.

| Option | Verdict |
|---|---|
| Believe only direct links | No. Most followers are below relays. |
| Tie an id to a token's name | No. A relay can claim any name, and a ship's token can be replaced. |
| Sign each report | It alone stops a follower's own relay. It needs a new protocol, 96 more bytes a second on links of 9.6 kbit/s, and by estimate an eighth of a core for 1,200 followers. Not built. |
| A secret in a new field | No. A relay of 0.4.0 would drop it, which looks like a lie. |
| A secret in the report's `run`, which every release passes on | **Chosen.** |

A source keeps the first secret that it sees for an id, and a primary saves them. An honest follower with the wrong secret, as after a copy from before the upgrade, must not vanish from the list. So a
mismatch is answered as a clone is, and the sender takes a new id.

## What is left

This is a password, not a signature. It guards rows of status, and [a tag](anchors-and-tags.md) guards restore ids.

- A relay that the follower has called or reported through knows it. A thief who offers to relay learns those of the followers that come to him.
- Pulses name the runs of suspected clones, and so show their secrets.
- A follower of 0.4.0 has none, and a new primary knows none until each follower has reported.
