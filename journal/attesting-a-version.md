# Attesting a version

**Problem.** A primary acknowledges a version before it has hashed and signed it. Killed then, and brought back as a follower without the key, it cannot prove that version. So a primary that lacks it is not fenced,
and one that abandons it does not skip past it.

| Option | Verdict |
|---|---|
| Sign each version's header | No. It puts the hashing that seals spread over 40 ms into each commit. |
| Sign only each batch's point | No. It needs no hash, but still a signature and a whole slot of the witness for each sync, where most now change only the tally. |
| Sign ahead, for the next thousand versions | No. It would fence a primary for commits that were never made. |
| Believe the unsigned report | No. Any token could then stop a region. |
| Leave a key for the epoch in the witness | **Chosen.** It costs one signature for each epoch, and nothing for each commit. |

The key is a hash of the primary's signature of the epoch's id, so any holder of the database's key can make it again. The former primary sends a header with only its point, and in place of the signature a hash of key and point.
Relays of every release pass that on, and a primary of 0.4.0 ignores it. It travels only after a welcome, since `promote` of 0.4.0 drops a caller whose hello has unsigned evidence.

An attested jump fences nobody. It was never served or announced, so it may be of a trial restore beside the running primary.

## What is left

- Only a primary can check it, so a cut-off relay does not save it. The former primary repeats it while it is not in step.
- Whoever takes that witness can attest any version of that epoch, until the node has followed another. That machine had the database's key.
